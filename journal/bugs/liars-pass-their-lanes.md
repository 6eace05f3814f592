# Liars could add nearly twice what their lanes carry

**It is fixed.**

**Found by** a model that read the code, for [liar-fills-the-ledger](liar-fills-the-ledger.md).

**How it showed.** In the simulator a liar showed each bundle to another five honest operators. In 40 s its lane added what it carries in 70, of claims and of updates alike.

**The cause.** Each operator metered only the bundles that it gave receipts for, and beside four liars a bundle needs only five of the nine. A bundle of updates that eight had stored [cost its lane nothing](updates-refused-in-a-stall.md).

**The fix.** All that is due comes to every operator, as a copy if need be. So each also meters all that comes by a lane, and drops its seat's bundles while that is over 10 s ahead of its rate. The same attack now adds 39 to 45 s of the lane.

**The cost.** An operator that is sent over 10 s of a full lane at once drops that lane's bundles until it has fallen short of its rate by up to 2 s.

**What it does not cover.** Honest seats carry any client's writes, and repair any update that they have marked first. So liars can still fill the road through those lanes, as a mob can.

**The test.** `TestAttackByShowingEachBundleToAnotherFive` in the simulator, with a mutation. The lab's liars play it as `overrun`.
