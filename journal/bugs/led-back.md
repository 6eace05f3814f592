# One retired key led four operators back into an epoch that they had left

**Found by** [the thirteenth attack](../attacks-on-the-fixes.md#the-thirteenth), in the simulator. Nothing was lost, and no answer was wrong.

**How it showed.** Four operators had been cut off since before a key was replaced. That key and the liars ended the old epoch for them, and led them into another of the old roster. A liar then showed them a true checkpoint with a higher number, which was still of the first epoch.
They entered that epoch again with nothing said, took their own old batches for forgotten ones, and gave up their memory. Beside silent liars, five operators could not let them back in, so the shard needed a rescue.

**The cause.** An operator went only by checkpoints' numbers, and took it that a higher one is never of an earlier epoch. That holds on one chain.

**The fix.** An operator never enters an earlier epoch than the one that it stands in. There are two chains only if the roster has lost a key, so there is a later roster, and it waits for a checkpoint of that.

**The tests.** `TestLaggardsAreNotLedBackToAnEarlierLife` in the simulator, with a mutation. The earlier tests of laggards could not have shown this after the healing, because the simulator counted laggards as liars, who never give up their memory. They now do.

**The cost.** None on one chain.

**Tried against it.** The first cure compared epochs only within a roster. [The fourteenth attack](../attacks-on-the-fixes.md#the-fourteenth) led operators back to an earlier roster in two ways: by checkpoint 0, which needs no signature, after they had left a rival, and by a forged checkpoint after the loss of a ledger.
The rule now covers rosters too. `TestLaggardsThatLeaveARivalAreNotLedBackToTheStart` and `TestALaggardThatLosesItsLedgerIsNotLedBackToAnEarlierRoster` show both, and the first has a mutation.
A ledger that is void may still be taken back to checkpoint 0, and is then fetched again.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so the first test leads the four into later lives.
