# Four liars could stop a shard for good with one bundle

**Found by** [the seventh attack on safety](../attacks-on-the-fixes.md#the-seventh-on-safety-and-progress), in the simulator. It needs no retired key, no crash and no lost message.

**How it showed.** Liars let a bundle's tally lapse, so that its five honest holders let it go. They then had the other four operators ask those five for it, in vain, gave it to the five again, and made it due.
The four never drew that block. Beside silent liars nothing more was certified, and that was still so after 11 simulated minutes.

**The cause.** An operator asked no holder twice, even if that one had answered that it had no copy.

**The fix.** When more of a bundle becomes due, its holders must keep it, so each may be asked once more. One that still owes an answer is asked only after that has come. There is no new timer.

**The test.** `TestAttackByABundleThatIsDueAfterItsHoldersWereAskedInVain` in the simulator, with a mutation.

**The cost.** A liar that has answered with no copy may be asked again. It is still the last choice.
