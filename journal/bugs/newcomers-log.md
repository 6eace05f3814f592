# A rescue counted a newcomer among the five logs, and went back to an old checkpoint

**Found by** [a tester of the operator's tools](../testers.md), on real processes, in three runs of three. It needs no liar.

**How it showed.** Four operators were down while ten names were saved and a seat was replaced. Five disks were then lost, and three parties gave no survey. The plan kept the checkpoint of those four, said that it gave up nothing, and warned of nothing.
Afterwards a fresh lookup said that a saved name had never been claimed.

**The cause.** Five logs are demanded because any five seats include a signer of the newest checkpoint. The newcomer's prepared directory made the fifth, but its seat's votes had been the outgoing key's.

**The fix.** A log counts only if its key has been seated in every roster since the one that signed the plan's checkpoint.

**The test.** `TestANewcomersLogIsNotAmongTheFive` in internal/server/rescue.

**The cost.** A rescue just after a change of key may need one more survey, or `--despite-few-logs`.

**What is left.** Four liars and one honest operator that has long been down still make five. If the five lost disks were the other signers', nothing newer exists for a plan to find.
