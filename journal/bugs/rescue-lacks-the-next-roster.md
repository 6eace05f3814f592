# No rescue could be planned from a roster's last checkpoint, if the change was lost

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The simulator's seed 5205 failed at 904cf6b0: a disk "cannot be replayed: signed under an unknown roster". The planner's own scene then gave the same refusal, with no flag to pass it. It was not shown on separate processes.

**The cause.** A shard ends a roster once five operators report that they know of the next. So an operator can hold the last checkpoint, whose state names the next roster, and lack the change. If every copy of that was lost with the disks, the replay refused the state. No write was lost, but the registry stayed halted.

**The fix.** No block can be proven under an unknown roster, so the replay takes only the state's bills and allowances. The plan says that it passes over that roster's log. [A draft](../../docs/recovery.md) still brings the change itself.

**The test.** `TestAPlanStartsFromTheLastCheckpointOfARosterWhoseSuccessorIsLost` in internal/server/rescue.
