# One shard's outage stopped an EPP gateway's checks in all shards.

**It is fixed.** It was found by a tester, a model.

**How it showed.** While ten sessions checked a name in a shard that was down, every `check` in a healthy one got 2400. `poll` also told of no change in any shard.

**The cause.** Four workers made all private lookups, and each batch waited for its slowest name. The feed was read from all shards or none.

**The fix.** Each shard has its own workers, and its own cursor in the feed. A domain's delete [still needs every shard](epp-delete-misses-a-bulk-name.md).

**The test.** `TestAShardThatIsDownDelaysNoNameInAnother`.
