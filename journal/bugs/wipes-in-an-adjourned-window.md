# Disks that were replaced in turn within one adjourned window could stop the shard for good

**It is fixed.** It came with the cure of [booted-operator-loses-the-draw](booted-operator-loses-the-draw.md). No release had it.

**Found by** a tester, a model, on real processes.

**How it showed.** A client's damaged claims had the window wait for whoever was away. Nine disks were replaced three at a time, each round after all 13 operators were ready. After a restart of all, the fold stopped at the window's end.

**The cause.** A wiped operator rejoined within the window, and so seemed ready. But it no longer held the bundles that waited on its receipts, so the lost disks added up.

**The fix.** Such an operator votes and answers, but reports itself as not yet granted, and not ready, until that window has been drawn. So it visibly counts among the four faults for as long as it does under the first rules. To store a copy instead [is not enough](wipes-in-a-window-stop-the-shard.md), since a copy may lack its shares.

**The cost.** During draws, the next disk must wait for up to a window. More than four faults within one window can still take a rescue.

**The test.** `TestAWipedHolderIsNotReadyUntilItsWindowIsDrawn` in the simulator, with a mutation.
