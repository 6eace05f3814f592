# Four liars could stop all claims by keeping one operator out of every epoch

**Found by** [the fourth attacker of the fixes](../attacks-on-the-fixes.md#the-fourth-on-both).

**How it showed.** In the simulator, with the default rules, a claim had no outcome after 15 epochs and 64 s, when the script gave up.

**The cause.** The liars led, left one operator behind at the end of an epoch, and kept it out of the next for longer than [an epoch waits for it](endless-epochs.md). Then they ended that epoch too. They had two ways. They could complete the new epoch's first checkpoint for themselves alone, and [offer it](snapshot-bait.md), so that the operator waited for its pages. Or they could offer the old epoch's last checkpoint but one, after which it stood still for another 3 s.

**The fix.** Once five peers take part in a later epoch, an operator that is behind asks for a snapshot after 300 ms. It fetches the pages of a checkpoint of that epoch only if five peers say that they have it. So it takes the one before the bait, which five honest operators do have.

The second way was found by attacking the fix for the first.

**The cost.** An operator that is over 300 ms late in ending an epoch fetches the checkpoint that it would have folded its way to. A snapshot can be newer than the peers' last pulses, and the operator then asks again, 300 ms later.

**Tried against it.** A second reader found no way round either half in a later epoch. Within one epoch, where this fix does not apply, liars could [dole out the pages of a bait](trickled-pages.md), and then offer [one bait after another](one-bait-after-another.md).
A random run showed that asking again need not help. With checkpoints quicker than pulses, every reply could be newer than those, and a newcomer took none (seed 8008515).

Against safety, an operator was shown the certificate that ends its epoch at ten moments of such a resumption: `TestAttackByLandingAnOperatorWhileItLeaps`. Nothing gave.

**What is left.** An operator that is left behind has between 3 and 4 s to get the pages. Liars could use those up [as slow servers of pages](slow-servers-in-turn.md), which the simulator does not model. That is fixed in the fetcher, but the whole attack has not been tried on real processes.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so liars cannot end epochs, and the attack's test is gone. In the simulator, `TestAnOperatorThatMissesTheEndOfAnEpochSoonFollowsItsPeers` guards the first half of the fix, and `TestAttackByOneBaitAfterAnother` shows that baits keep no operator out.
