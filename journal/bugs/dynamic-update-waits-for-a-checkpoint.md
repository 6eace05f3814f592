# A dynamic update waits for a checkpoint if another writer has just made two versions

**It is fixed.**

**Found by** a tester, a model.

**How it shows.** With the leader and three more seats paused, the owner wrote twice, and `nsupdate` sent one update. The median was 0.3 to 1.1 s, against 0.07 s, and the longest 3.1 s. If the log stands still for over 5 s, the update fails, and can be sent again.

**The cause.** [Against replays](update-replayed.md), the server reads the stamp of every version that it has not seen. Servers give history only from their ledgers, so only after a checkpoint.

**The fix.** The version in between may be this very update, saved by a second server, so the read cannot be skipped. But operators hold every certified version in memory until a checkpoint has it. [They serve those](../../internal/server/operator/history.go) at the head of a page of history, and the ledger's after them. No message has changed, and every reader of a history gains. On real processes with four seats paused, the median of twelve such updates fell from 0.29 to 0.07 s.

**The cost.** A request for a version that the ledger lacks takes a turn of the operator's loop, and is charged as a watch besides.

**What is left.** Mirrors still serve only their ledgers. While the log stands still, a reader that is connected to no operator waits 2.5 s before it turns to them.

**The tests.** `TestADynamicUpdateAfterTwoOfTheOwnersNeedsNoCheckpoint` and `TestAPageOfHistoryRunsFromVersionsAheadOfTheLogToTheFirst`.
