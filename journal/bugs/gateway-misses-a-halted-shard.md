# A gateway handed nothing in to a shard that halted alone

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The nine signers of a gateway's write lost their disks of one shard out of two. The parties halted that shard first. The gateway ran throughout and handed in nothing, and the rescue lost its write.

**The cause.** A gateway looked for a halt only when a lookup of `@roster` failed, and that asks one shard.

**The fix.** It looks up one name of each shard.

**The cost.** One lookup for each further shard, every 1.5 s.

**The test.** `TestAGatewayHandsInToAShardThatHaltsAlone`, in internal/cli/home.
