# While one shard was down, every EPP delete got 2400.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** The name to be deleted was in a healthy shard.

**The cause.** A delete waited for every shard's feed, to learn of [names with a server in it](epp-delete-misses-a-bulk-name.md).

**The fix.** It is enough that this run of the gateway had read a shard's feed to its end when that went down. The cost is that a gateway which alone is cut off from a shard misses the servers that other programs set there meanwhile. A gateway that starts during the outage still refuses, since its disk may be old. That is no bug: [a restored disk](epp-delete-just-after-a-restore.md) lacks servers that the gateway has confirmed, nothing on it shows that it is old, and only the shard that is down could tell. A release cannot be undone, and a delete can be sent again.

**Since then** a delete is refused again while any shard is down, since [it could end a delegation there](epp-delete-ends-a-new-delegation.md) for good.

**The test.** `TestAShardThatGoesDownPutsOffOnlyTheDeletesInAnother`.
