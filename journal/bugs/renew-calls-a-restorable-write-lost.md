# `ark renew` said to remove a certificate when only the version before it was missing

**It is fixed.** A tester, a model, found it.

**The cause.** [Saving a write again](rescue-loses-unlisted.md) gave one error for a gap and for a rival, and files were taken in the order given.

**The fix.** At a gap it says to keep the file. Named files, and those that `ark rescue certificates` copies, are taken by version.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. `TestLostWritesComeBackOnlyByTheCommandsThatRenewPrints` in internal/cli/own submits a write too early, is told which version must come first, and then brings both back.
