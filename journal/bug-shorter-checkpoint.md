# A deceived operator stopped when it was shown a later checkpoint with fewer pages

**Found by** seed 13019540 of the simulator.

**How it showed.** Retired keys led an operator that had missed the changes of roster onto a forged ledger. It was then shown a later checkpoint with fewer pages, before it knew that its own had retired signers. It stopped with "the ledger has moved on", and needed a restart. It has not been shown on real processes.

**The cause.** The ledger rightly refuses such a target, and is unharmed. But the operator took every refusal for a failure of its disk.

**The fix.** That refusal has an error of its own. The operator logs that one of the two checkpoints is forged, and treats the target as one that it could not reach. It takes no part until it can resume from a checkpoint, and the changes of roster then show which ledger to give up.

**The test.** `TestADeceivedOperatorOutlivesALaterCheckpointWithFewerPages` in the simulator. The seed passes too.

**The cost.** Nothing.
