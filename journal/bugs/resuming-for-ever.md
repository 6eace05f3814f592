# An operator that only ever resumed never trimmed its write-ahead log

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, an operator that was too slow to fold its own way to a checkpoint resumed from a later one every 3 s. Its log grew from 556 to 2,335 frames in 45 s, and it read all of that into memory each time. Liars could bring that about by keeping full lanes from it.

**The cause.** Within an epoch, only a checkpoint that the operator had folded its way to trimmed the log.

**The fix.** A term that begins with a leap gives up frames by the same code. They are deleted once two more batches are durable, so that peers would notice the loss of the frame that replaces them.

**The test.** `TestAnOperatorThatOnlyEverResumesTrimsItsLog` in the simulator, with a mutation. The referee checks in every run that what binds an operator would survive a restart.

**The cost.** Two more frames for each resumption.
