# Liars and a mob can keep honest claims out after one operator has paused

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** [a later attacker of progress](attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator's landrush, half of the claims were a mob's. Four liars voted, and marked only those good. One honest operator paused for 3 s. Next to no honest claim was saved in the 23 s that were watched.
It needs a load near to what that operator's link carries. The simulator's links have queues with no bound, and it has not been tried on real processes.

**The cause.** Every honest claim needs that operator's receipt, and it is too far behind for its receipts to count. The mob's claims do not need it, are finished quickly, and widen the windows faster than [the others narrow them](bug-scorning-liars.md). So its link stays full.

**What was tried.** Not sending it again the bundles that nine have receipted, and not fetching those with no good item, shortened the recovery under other mobs. Neither cured this, and neither is kept.

A third cure had a seat send no claims to a peer that had left an earlier bundle without a receipt for some time, while nine others had given theirs. That kept the queue on the link under 6 s, where it had grown to 34 s.
But the operator then fetched what it had not been sent, and the copies kept its link full. In six runs, with that time set between 0.3 and 3 s, 64 to 100% of the honest claims still had no answer.

A fourth added that an operator which is two checkpoints behind fetches no copies, and waits to resume from a checkpoint. That left 4% without an answer in one run, 53% in another with a shorter time, and 76% in a third that allowed three checkpoints. It is not kept either: it did not pass,
and by reading, an operator that merely restarts in a rush might then resume again and again, since it needs copies after each resumption.

**What is left to try.** A window could stop widening while more than a few claims are late and in doubt. But one address could then narrow it with spoilt envelopes, whenever any operator gives no receipts, and that is a far cheaper attack.
Nor can a seat tell the two apart: four operators that mark a claim bad and one that is late look the same whether the four lie, or the one does and the envelope is spoilt.

**The test.** `TestRushAfterAPauseBesideLiarsWhoMarkOnlyAMobsClaimsGood` in the simulator, which is expected to fail.
