# A watch said that all was well, after a theft that it had not read

**Found by** a tester, a model, at 344c211f.

**How it showed.** A name was transferred, and five operators paused. The next look printed a heartbeat and no report.

**The cause.** The watch took the end of the feed for every saved write, as [the list did](list-key-misses-a-saved-transfer.md).

**The fix.** Before a heartbeat the watch waits for a new checkpoint of every shard, and looks again. If none comes it reports "the ledger: unreadable", and looks its names up, which shows the updates that the ledger lacks.

**The cost.** A heartbeat comes up to 5 s later in an idle shard.

**The test.** `TestAHeartbeatComesOnlyAfterANewCheckpoint`.
