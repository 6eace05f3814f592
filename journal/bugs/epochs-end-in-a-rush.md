# Liars who end epochs have much of a landrush refused

**It is fixed** by [keeping the bundles](../cheap-epochs.md). Nothing was lost, and no answer was wrong.

**How it shows.** [On separate machines](../protocol-4-on-separate-machines.md), at the full rate, `bad-leader.json` had 72% of its last phase's claims refused, with 71% of updates and 82% of lookups. The liars ended eight epochs, and six honest leaders fell about 2 s after one of those.
The simulator shows a part of that in a few seconds: with no other attack, four liars who spend their free rejoins leave 33% of a landrush without an answer, and the rest take 4 s. No leader falls there.

**The cause.** Nothing that was said in an epoch counts in the next. So each end stops the log, and then has every desk bundle again all that it holds. [The ration](../restarts.md#the-ration) gives the liars eight ends at once, and later one every 35 s.
That is not the whole cause on real machines, where refusals began before any epoch had ended.

| Cure | Verdict |
|---|---|
| Name a bundle by its roster and not its epoch, so that a new epoch repeats only receipts | Built, and it needed no new name |
| Fence the seat that rejoins, and end no epoch | Not tried. It needs the model first |
| One free rejoin, and a wait that keeps doubling | It needs a waiting request's nonce to outlive a kill |

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so liars cannot end epochs. `TestRushBesideLiarsWhoRejoin` in the simulator has them rejoin all through a landrush.
