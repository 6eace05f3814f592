# One liar could make every plan of a rescue panic

**Found by** [the sixteenth attack](../attacks-on-the-fixes.md#the-sixteenth), in the simulator.

**How it showed.** A liar bundled a twin of the registry's first change of roster, with its own signature in the place of another. Honest operators marked both good. The disks were lost in that handover, and `rescue.NewPlan` panicked. The twin was in the honest surveys, so no flag helped.

**The cause.** To judge a rival of a version that is kept, the plan reads the version before from the ledger. The first roster is only in the genesis file.

**The fix.** It takes that one from there.

**The test.** `TestARescueIsPlannedThoughTheFirstChangeHadATwin` in the simulator.

**The cost.** None.
