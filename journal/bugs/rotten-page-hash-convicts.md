# A blank sector in a temporary file could get an honest operator convicted

**It is fixed.** It came with the fix of [memory-grows-for-ever](memory-grows-for-ever.md). No release had it.

**Found by** a tester, a model, on real processes over a loop device.

**The cause.** The pages' hashes had moved to a mapped file, which nothing checked. With one sector of that blank, the operator signed a wrong checkpoint, and after a restart the right one.

**The fix.** Each entry has a checksum, and one that fails it ends the process before it is used. The next start makes the file afresh.

The [tables of segments](../segments.md) have since replaced those files, and every entry of theirs is checked too.

**The test.** `TestNoDamageToATableIsBelievedOrNeedsAPeer` in internal/store/ledger.
