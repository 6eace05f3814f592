# Older tables of Unicode denied names that exist

**Found by** the review of d98578b, in its part on reading.

**How it showed.** After a move to a newer Unicode, a gateway that had not been upgraded signed NXDOMAIN for a name that only the newer tables allow. The Go client would not look it up, and an audit failed on it.

**The cause.** Readers checked names as the operators do, by their own tables.

**The fix.** Readers check only the spelling, with `record.Readable` and `record.WellSpelt`. An audit checks such a claim's signature alone, if the roster names other tables than its own. Claims are checked as before.

**Tried against it.** A second reader went through every caller of `Canonical`, `CheckName` and `Verify`. `ark watch` still refused such a name, and no longer does.

**The tests.** Those with `Tables` in their names, in `client`, `internal/cli`, `internal/gateway/dns` and `internal/server/audit`.

**The cost.** A query for an `xn--` name that can never be valid now takes a lookup.

**An independent attack.** It read the audit's exception, and found that the owner's signature, the chain and the shard are still checked.

**What is left.** To write to such a name takes the newer release. The older one says that the name is bad, and writes nothing.
