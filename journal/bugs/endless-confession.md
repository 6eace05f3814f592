# A liar could keep every operator busy with evidence against itself

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, one batch of 4,096 entries that contradict each other cost an operator 28 to 38 ms of its loop. By arithmetic the budget for votes lets each liar send 58 of those a second. It was not run on real processes.

**The cause.** Each contradiction became a case, and every case was verified in the node's tick, which is charged to no peer.

**The fix.** Only one case waits for each seat and epoch. One is all that a conviction takes.

**The test.** `TestAttackByConfessingThousandsOfTimes` in the simulator, which counts allocations, with a mutation.

**The cost.** None that we know of.
