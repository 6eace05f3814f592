# If every leader's blocks are slow, five honest leaders fall in turn

**It is open.** It costs only time.

**Found by** a tester, a model, on restoring a scenario that had been changed with [the probes](../the-leaders-own-part.md).

**The cause.** A leader is tardy if it shows receipts 125 ms and two lags after an operator has heard them. The lag sees queues that bundles, receipts and the disk meet, and not one that only blocks meet. In the simulator, with every block 200 ms late, a leader falls every 3 to 4 s, and the p99 is 1.74 s. Between the falls it is 1.13 s. The times double only after five falls.

**What stands in the way.** An operator cannot tell this from a run of leaders who dally. If the times doubled sooner, liars could spend one leader to give the next twice the time.

**The test.** `TestRushWhileEveryLeadersBlocksAreLate` in the simulator is expected to fail.
