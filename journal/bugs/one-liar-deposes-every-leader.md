# One liar could depose every leader with the birth of an old life

**Found by** a model's review of the core at 344c211f, and shown on real processes.

**How it showed.** One liar deposed an honest leader with each of 44 attempts, every two to four seconds, and left no evidence. With four liars the falls raised the patience to its longest, and claims then stopped for 10 s at each of their turns.

**The cause.** The liar showed the birth of an old life to all but the leader, just before its next request to rejoin was decided. The followers heard it and relayed it. By then the leader kept no reports of that life, but the birth stayed owed.

**The fix.** [The leader's duty](../the-leaders-duty.md) is decided in one place. A follower awaits only the reports of lives that the leader still takes when it is one request ahead.

**The cost.** An operator may keep the reports of four lives of a seat, where it kept three.

**The tests.** `TestAttackByShowingAnOldBirthToAllButTheLeader` and `TestAttackWithAnyReportsRivalsAndBirths` in the simulator, and `TestNoHonestLeaderIsDeposed` with the gang's aim `depose`.
