# Liars and a mob can keep honest claims out after one operator has paused

**It is open.** Nothing is lost, and no answer is wrong.

**How it showed.** In the simulator's landrush, half of the claims were a mob's. Four liars voted, and marked only those good. One honest operator paused for 3 s. Next to no honest claim was saved in the 23 s that were watched.
It needs a load near to what that operator's link carries. The simulator's links have queues with no bound, and it has not been tried on real processes.

**The cause.** Every honest claim needs that operator's receipt, and it is too far behind for its receipts to count. The mob's claims do not need it, are finished quickly, and widen the windows faster than [the others narrow them](bug-scorning-liars.md). So its link stays full.

**What was tried.** Not sending it again the bundles that nine have receipted, and not fetching those with no good item, shortened the recovery under other mobs. Neither cured this, and neither is kept.

**What is left to try.** A window could stop widening while more than a few claims are late and in doubt. But one address could then narrow it with spoilt envelopes, whenever any operator gives no receipts, and that is a far cheaper attack.
Or a seat could stop sending claims to a peer that has yet to read its earlier ones, which needs an acknowledgement that the protocol lacks.

**The test.** `TestRushAfterAPauseBesideLiarsWhoMarkOnlyAMobsClaimsGood` in the simulator, which is expected to fail.
