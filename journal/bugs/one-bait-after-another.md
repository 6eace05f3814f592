# Liars could keep an operator behind with one bait after another

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, an operator that had been cut off for 7 s was still at its old checkpoint after 60 s.

**The cause.** When the pages of [a bait](snapshot-bait.md) did not come, the operator passed over only that number. The liars then showed its certificate to the others, who at once signed the next checkpoint. The liars completed that one, and offered it before any honest peer had replied.

**The fix.** For 3 s after it has given up, the operator fetches only what five peers say that they have. That replaces the rule for the one number.

**The test.** `TestAttackByOneBaitAfterAnother` in the simulator. The mutation that takes the rule out is caught by `TestAttackByBaitingAnOperatorWhosePeersCannotLand`.

**The cost.** If fewer than five peers have the pages, a download that has stopped waits 3 s before it tries any checkpoint.

**An alternative** was to demand five holders always, after a wait for their pulses. That would spare the first 10 s too, but every operator that hears few peers would have waited.
