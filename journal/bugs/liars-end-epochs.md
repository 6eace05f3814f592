# Liars could end epochs again and again, and updates then waited for the leader

**Found by** a model that read the documents, in [the runs beside determined liars](../beside-determined-liars.md#what-liars-can-still-do). The writes that were under way at an end took about 3 s there.

**The cause.** A liar's request to rejoin looks like an honest one. Liars get [two ends at once](one-liar-spends-the-rejoins.md) in a day, and then one in 30 to 60 checkpoints. An operator endorses nothing early once the epoch may end, so updates then need the log.

**What was tried.** In the simulator's landrush, one end beside silent liars and an honest leader added under 0.7 s to the claims' p99. So the 3 s take a full road or a lying leader too.

[Endorsing early until the very `done`](../../experiments/progress/liars-end-epochs.patch) does not pass the test. The leader need only stop after the operators have said it, and a `done` cannot be taken back, since liars may hold a block with nine.

**The fix.** A rejoin now ends only one seat's [life](../lives.md), and no epoch.

**The test.** `TestUpdatesNeedNoLeaderWhileLiarsRejoin` in the simulator.
