# Votes for an abandoned chain kept the write-ahead log from being trimmed

**Found by** the review of d98578b, in its part on the safety of the core.

**How it showed.** About one seed in 2,800 failed with "does not trim its write-ahead log", so any change to the core could fail the tests.

**The cause.** A batch was kept until the log was as high as its votes, even if they were for a chain that could never be decided. At rest that took minutes.

**The fix.** Such votes no longer count, and the last block that was prepared is noted again at each checkpoint.

**The tests.** `TestAttackByALongForkThatIsNeverDecided` and `TestAttackByASecondForkAfterARestart` in the simulator.

**The cost.** One block's write for each checkpoint.

**Tried against it.** A second reader made 200 random runs of the simulator, mostly of four seats, in which the liars forked whenever they led, and flattered, amid one-way partitions. About a quarter of such runs end by demanding that the logs are trimmed, and none failed. Forks that are longer than chance makes were left to the existing scripts.

A later attacker scripted forks of 20, 90 and 200 blocks, after which the operator resumed, and did not restart, while the leader went on. Nothing gave.
