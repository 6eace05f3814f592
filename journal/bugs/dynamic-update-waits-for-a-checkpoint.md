# A dynamic update waits for a checkpoint if another writer has just made two versions

**It is open.**

**Found by** a tester, a model.

**How it shows.** With the leader and three more seats paused, the owner wrote twice, and `nsupdate` sent one update. The median was 0.3 to 1.1 s, against 0.07 s, and the longest 3.1 s. If the log stands still for over 5 s, the update fails, and can be sent again.

**The cause.** [Against replays](update-replayed.md), the server reads the stamp of every version that it has not seen. Servers give history only from their ledgers, so only after a checkpoint.

**Why it stays.** The version in between may be this very update, saved by a second server, and the newest its undoing. So the read cannot be skipped. To serve versions ahead of the ledger, mirrors would have to fetch and keep every certified version, and not only the newest. That is much for a second's delay, and was not tried.

**The test.** `TestADynamicUpdateAfterTwoOfTheOwnersNeedsNoCheckpoint`.
