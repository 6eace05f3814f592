# As an EPP gateway's network returned, a delete released a name in which another had its server.

**It is fixed.** It was found by a tester, a model.

**How it showed.** `ark set` had added the server 12 seconds earlier, while the gateway was cut off.

**The cause.** [The cure for a dead shard](epp-dead-shard-stops-deletes.md) excused a shard by a failure from before the command.

**The fix.** A shard is excused only by a try that begins after the delete has read its own name, and the name's own shard never is. So a delete waits for that try, which can take ten seconds while another shard is down.

**Since then** no shard is excused, so a delete fails unless it has every shard's feed. The tests are `TestAShardThatGoesDownPutsOffOnlyTheDeletesInAnother` and `TestADeleteThatMissesAUserInASilentShardGivesItToNoStranger` in internal/gateway/epp.
