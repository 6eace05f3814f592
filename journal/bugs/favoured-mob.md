# Liars and a mob can keep honest claims out after one operator has paused

**It is fixed, as far as its tests show.** Nothing is lost, and no answer is wrong.

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator's landrush, half of the claims were a mob's. Four liars voted, and marked only those good. One honest operator paused for 3 s. Next to no honest claim was saved in the 23 s that were watched.
It needs a load near to what that operator's link carries. The simulator's links have queues with no bound, and it has not been tried on real processes.

**The cause.** Every honest claim needed that operator's receipt. We first blamed the mob's claims for filling its link, but a count of the bytes showed otherwise. Until 3 s after the pause the link was offered at most 26 MB/s, of the 30 that it carries. Then it was offered up to 166, most of that bundles which had been sent before.

1. With 2 s of messages queued on its link, the operator heard late of every block that was finished. So its window for receipts closed, as if the registry were behind.
2. That held no seat back, since the liars and the other eight gave receipts. So its lanes overflowed, and it dropped bundles that had already crossed the link.
3. For each overflow it asked for a recap, in which a seat sent again every bundle that lacked its receipt. It also fetched copies of the dropped bundles that had become due. Both made it later still.

**The fix.** A bundle of claims that nine have been heard to store does not wait for this operator's window, and is held only to the limits for updates. Five honest operators have admitted such a bundle under their own windows, which is all that liars ever needed to make one due.

**The tests.** `TestRushAfterAPauseBesideLiarsWhoMarkOnlyAMobsClaimsGood` in the simulator, unchanged and with a mutation, and `TestABundleThatNineHaveStoredGetsItsReceiptWithinTheGrace` in internal/core/lanes.
In one run each, all was well again 8 s after a pause of 3 s, 11 s after one of 5 s, and 16 s after one of 8 s. When only the window was waived, and not the limit on undecided reports, the pause of 8 s still ended in a collapse.

**The cost.** An operator that is short of processor now checks and stores such bundles while it is behind, where it used to put them off. That has not been measured on real processes.

**Cures that failed.** Not sending the operator again the bundles that nine have receipted, and not fetching those with no good item, did not cure it. Nor did asking for no recap after an overflow: the copies then kept the link full.
Nor did sending no claims to a peer that was late with a receipt, which left 64 to 100% of the honest claims unanswered in six runs, and 4 to 76% in three more in which that peer fetched no copies either.

## What windows left open

The mob's claims are finished quickly, and widen the seats' windows faster than [the others narrow them](scorning-liars.md) once they are much more than half of the rush. The slow operator then catches up with only what its link has to spare.
With four fifths of the rush a mob's, and that link halved for 10 s, 29% of the honest claims that were sent 10 to 15 s afterwards had no answer when the test ended, and the rest took up to 7 s. The queue on the link was shrinking by a second in about 17.
By reading, a link that stays too narrow for the mob's claims alone keeps honest ones out for as long as that lasts.

A tester then showed that the liars need no mob. They can fill their own lanes, and give no receipts for honest bundles. After one operator had paused for 8 s, 75 to 97% of the honest claims of those and the next 8 s had no answer, and beside a starved operator 43 to 100% had none throughout.
That is one simulated run of each, and was about the same before the fix.

**A cure that passes that test is not kept.** In it, a window does not widen for 1.2 s after a claim has been found late and in doubt, however many others are quick. The link had then caught up within 2 s of the slow spell.
But four operators that mark a claim bad and one that is late look the same whether the four lie, or the one does and the envelope is spoilt. Beside one silent operator, a mob sent each seat two envelopes a second that were spoilt for four others.
In one run each, that cure let the rush fall to between 11,000 and 18,000 claims a second, the slowest taking 3 s. Without it the rush stayed at 20,000, and 0.7 s.
By arithmetic, a mob that took care not to be refused would hold the windows at their least, which is about 3,000 claims a second. That needs no honest operator to be slow, and so is a far cheaper attack than the one that it cures.

**[The gauge](../admission.md) does not close it.** The liars' receipts are prompt and the log is quick, so the slow operator looks just like a liar who poses as one. A late claim in doubt narrows a window by twice its cost,
against up to twice that a quick one widens it. With that, 27% of the honest claims had no answer in the same test, and the rest took 7.2 s. By arithmetic a weight of eight would close it, and would let one liar and a mob with a fifth of the rush throttle the rest.

`TestRushAfterASlowSpellBesideLiarsWhoMarkOnlyALargeMobsClaimsGood` showed what was open.

**[The weight of eight](../../experiments/progress/favoured-mob.patch)** has since been run. In that test 2% of the honest claims had no answer, where 32% had none, and the rest took 2.2 s. That still fails, and allows the cheaper attack.

**What to try next.** For updates, [a bundle that eight have stored takes no time of the road](updates-refused-in-a-stall.md#the-fix). That is untried for claims, and by reading would not help here, since the link is what is full. The slow operator could ask its peers to send first the bundles that are in doubt without it.

## With feeds in place of windows

At first the test still failed: 34% of the honest claims had no answer, and the rest took 9 s. The slow operator's link no longer has a long queue. But it never catches up: 20 s after its link had mended, the operators still fetched 200 copies a second.
By reading, it fetches from third parties the bundles that the mob's claims have made due, those copies go first in every [feed](../feeds.md), and the bundles that need its receipt wait behind them. That is not proven.
The desk cannot help, since the mob's addresses each ask for about as much as an honest city's client does.

It passes, unchanged and in three worlds, since [three faults of the feeds](../feeds.md#what-a-tester-found) were fixed. Which of the fixes cured it was not measured. The cases without a mob were not run again.
