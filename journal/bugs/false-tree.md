# A forged checkpoint with a false tree of names stopped a deceived operator

**Found by** [the seventh attack on safety](../attacks-on-the-fixes.md#the-seventh-on-safety-and-progress), in the simulator.

**How it showed.** An operator had missed so many changes of roster that retired keys and liars made nine. They offered it a checkpoint whose pages did not give its tree of names. It stopped, as for a failure of its disk.

**The cause.** The fix of [shorter-checkpoint](shorter-checkpoint.md) covered only what shows before a leap.

**The fix.** No contradiction stops an operator that is catching up. As in a mirror, the ledger keeps its pages and checks them all against the next checkpoint. That also builds the tree afresh, as a restart would have.

**The test.** `TestADeceivedOperatorOutlivesACheckpointWithAFalseTree` in the simulator.

**The cost.** Each such offer costs a leap, whose state stays in the log until one succeeds. [Whoever can make one could fill the disk anyway](repeated-leaps.md).
