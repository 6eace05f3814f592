# An operator that had paused never caught up with a busy seat's updates

**How it showed.** After one needed operator had paused for 1.9 s, updates took 950 ms for as long as the load lasted, at a twentieth of the lane's rate. It was found by reading, in search of why [refusals outlast a stall](updates-refused-in-a-stall.md).

**The cause.** A bundle takes at least `BundleEvery` of its lane's time, and a busy seat sent one every `BundleEvery`. So the lane was full whatever the bundles held, and a backlog beyond its burst of a second never drained. Claims did not show it, since their window stops the seat sooner.

**The cure.** A seat leaves half as much again between bundles of updates. That adds 5 ms to the average update, by arithmetic, and saves a third of their receipts. The same pause for claims, which do not need it, came with four failures among the rushes that sit near their limits. Charging small bundles less would have let liars send twice as many.

**The test.** `TestAnOperatorThatHasPausedCatchesUpWithSmallBundles`.
