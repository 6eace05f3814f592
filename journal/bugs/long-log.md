# After a long time without checkpoints, the registry stayed halted

**Found by** the review of d98578b, in its part on progress.

**How it showed.** An operator came back after six minutes in which liars had withheld checkpoints. It settled one name a second, with 7,000 to go, and no claim was certified meanwhile.

**The cause.** Shares and endorsements for later blocks had one allowance, which only a checkpoint freed. Endorsements filled it, so each block needed a recap of its own.

**The fix.** Shares have room of their own, which is freed as blocks are drawn. [The log is also held](runaway-log.md), so it no longer gets that long.

**The tests.** `TestAnOperatorReturnsToALongLogWithoutCheckpoints` in the simulator.

**The cost.** Endorsements that find no room are not asked for again, so those clients wait for the checkpoint.

**Tried against it.** Among 13 seats, with liars who lead, a second reader withheld checkpoints for 25 s while one operator was down, and silenced the liars as it returned. The eight scripts combined that with another restart meanwhile, a blackout, and links of 120 ms. A claim then took 3.4 to 8.0 s. Minutes without checkpoints were not tried again.
