# After a second rescue, `ark renew` put back a write that it had called given up

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Two rescues each left out a version 2, and the home had both certificates. For three names of four, the older write came back and ended the later one.

**The cause.** Files were ordered by version alone, so the one that had been set aside often came first.

**The fix.** A version's own file goes before those that were set aside for it.

**The cost.** None.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. So it no longer chooses between two records of a version. `TestLostWritesComeBackOnlyByTheCommandsThatRenewPrints` in internal/cli/own shows that it writes nothing.
