# While one shard was down, every EPP delete got 2400.

**It is fixed.** It was found by a model that read the documents.

**How it showed.** The name to be deleted was in a healthy shard.

**The cause.** A delete waited for every shard's feed, to learn of [names with a server in it](epp-delete-misses-a-bulk-name.md).

**The fix.** It is enough that this run of the gateway had read a shard's feed to its end when that went down. The cost is that a gateway which alone is cut off from a shard misses the servers that other programs set there meanwhile. A gateway that starts during the outage still refuses, since its disk may be old.

**The test.** `TestAShardThatGoesDownStopsNoDeleteInAnother`.
