# An EPP delete ended a delegation that had just been saved

**It is fixed.** It was found by a tester, a model.

**How it showed.** `ark add` saved a name server, and a delete of that server's domain followed at once. It got 1000 in 15 of 18 tries.

**The cause.** The gateway took having caught up with the feed for having every saved write. An update reaches the feed only with a later checkpoint.

**The fix.** Before it removes a domain or a host, a command calls `AwaitCheckpoint` for every shard, and then reads the feeds to their ends. That wants a checkpoint with a higher number, and with an agreed time after the call. The number alone would let a mirror bring out old checkpoints one by one. It is still no proof that every receipt is in that checkpoint, which only a new statement by operators could give.

**The cost.** On the simulated clock the wait was 0.5 s after a write, and in an idle shard it lasts until the next checkpoint, which are 5 s apart. It is longer by as much as the gateway's clock is ahead. While any shard is down such a command gets 2400, which [had been counted as a bug](epp-dead-shard-stops-deletes.md): a lapse is for good, and a delete can be sent again.

**The test.** `TestADeleteSeesAnUpdateThatWasSavedJustBeforeIt`, `TestADeleteSeesAnUpdateThatWasSavedWhileTheLogStoodStill`, `TestADeleteThatMissesAUserInASilentShardGivesItToNoStranger` and `TestTheFeedHasEverySavedUpdateOnceACheckpointHasBeenAwaited`.
