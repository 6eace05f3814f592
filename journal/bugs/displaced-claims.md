# A mob could keep every larger claim out, and one liar could let a mob keep out any

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** Both were faults of the first cure for [a mob on a narrow window](mob-on-a-narrow-window.md). In the simulator, under a mob with the smallest envelopes, none of 20 claims of 2,000 bytes was saved in 60 s. Without that cure all were, in 40 s. And a claim that a liar had shown to each operator in a bundle had no outcome in 60 s under a mob with the largest.

**The cause.** The cure let a source that held nothing displace the last claim of the queue, and a larger claim is always last. It also ran only for an envelope that the desk had never seen.

**The fix.** Nothing is displaced. A small claim gets spare room, wherever it looks for room.

**The tests.** `TestAttackByDisplacingEveryLargerClaim` and `TestAttackByAMobOnClaimsThatALiarHasBundled` in the simulator.

**The cost.** A larger claim has no spare room. Under any mob that fills a narrow window it gets in by chance: ten took 32 s.
