# A Go program that made many lookups at once had most of them refused

**It is fixed.** A tester, a model, found it. No release had it.

**The cause.** A trial [made every lookup private](lookup-shows-a-free-name.md), so each fetched 15 kB of the tree, and thousands slowed each other until they timed out. The tests and the labs had turned that off, and so did not see it.

**The fix.** The trial is undone. Tests and labs use the same `Lookup` as any program.
