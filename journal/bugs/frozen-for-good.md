# After a rescue, a name could be frozen for good

**It is fixed.** A model that read the documents found it, and a tester, a model, showed it on real processes.

**How it showed.** An owner submitted a transfer and an update while five disks were lost. Neither was saved. One false survey said that both had won, and after the rescue neither the owner nor the recipient could change the name.

**The causes.** The plan heard a survey that contradicted itself. And only a certificate could thaw a slot, though none need exist.

**The fix.** A survey counts for one record of each slot, its last word, unless retired keys may have misled its operator. Two surveys can still disagree, and nothing shows which lies. So the rescue gives a *stake*, which is a name, to the owner and to each possible recipient. The slot thaws once they have all released theirs. [Frozen slots](../frozen-slots.md) has the other options.

**What is left.** A recipient can keep its stake, and a liar can [contest the claim of a free name](contested-claim-stays-frozen.md). Each looks just like a saved write whose owner is slow, and gains no more than the transfer, or a claim by the liar, would have given. Slots that an earlier release's rescue has frozen [have no stakes](stakeless-slot-stays-frozen.md).

**Since then** [a rescue replays proofs](../rescue-by-replay.md) and freezes nothing, so a false survey blocks no name: `TestAttackByContestingSavedWritesInARescue` in the simulator. What an older rescue froze still thaws by its stakes, which are now called thaw tokens: `TestItThawsOnceEveryThawTokenIsReleased` in internal/server/rescue.
