# Around a change of key, laggards took the only checkpoint that there was for bait

**Found by** [the seventh attack on safety](../attacks-on-the-fixes.md#the-seventh-on-safety-and-progress), in the simulator. No retired key signs anything in it.

**How it showed.** Four honest operators were cut off for a few seconds while an honest one handed its seat over. When the partition healed they fetched no checkpoint, and beside silent liars nothing was certified.

**The cause.** [While its peers are in a later epoch](baited-out-of-every-epoch.md), an operator fetched only a checkpoint that five peers have, since five honest operators have the last but one.
But a seat that is changing hands has two holders, and the operator takes only one for its peer. If the other was the fifth, it counted four for ever.

**The fix.** A checkpoint below the newest that it has seen is never bait, so it needs no count. Around a change of roster four holders will do for the newest, unless a bait has just failed.

**The tests.** `TestLaggardsTakeAHandoverWhoseFifthHolderIsTheNewcomer`, `TestLaggardsTakeACheckpointOfARosterThatTheyHaveYetToTakeUp` and `TestLaggardsTakeACheckpointWhoseFifthHolderIsTheOutgoingOperator` in the simulator, with a mutation.

**The cost.** Around a change of roster, four liars can have a laggard wait 10 to 20 s for pages that they hold back. It then takes the checkpoint before.
