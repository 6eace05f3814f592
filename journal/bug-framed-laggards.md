# One retired key could get operators convicted that had only been cut off

**Found by** [the sixth attack on safety](attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator.

**How it showed.** Four honest operators had been cut off since before a key was replaced. With that key, the liars ended the old epoch a second time for them, at a number a little ahead of the true shard's. The four spoke in an epoch of that number, under the true new roster.
They then heard the truth, gave up their memory, and rejoined in a true epoch that had the same number. So they signed its batches twice, and the evidence verified. By reasoning, their two sets of words could also have made two certificates for a slot.

**The cause.** An operator that gave up its memory relied on a grant to put it in an epoch where it had never spoken. That holds only if it has never been ahead of the true shard.

**The fix.** It notes the latest epoch that it has forgotten, in every frame from then on. It never speaks in an epoch with that roster and number, and asks to rejoin once more if it is granted there.

**The test.** `TestAttackByFramingLaggardsWithOneRetiredKey` in the simulator, with a mutation, and `TestTheLatestEpochThatWasForgottenOutlivesRestartsAndEarlierEpochs` in the signer.

**Tried against it.** A tester rolled four real operators back 31 times, among crashes, rescues and changes of rules. They gave up their memory 108 times, and none was kept out.

**The cost.** A frame has a new last field, of a few bytes, once its operator has lost its memory of an epoch. An operator that then loses its disk loses that note too, and counts among the 4, as any does that has been let into a forged epoch.
