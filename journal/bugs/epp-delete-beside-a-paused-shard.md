# An EPP delete missed a name server that another program has set in a shard which then stops answering

**Found by** a tester, a model.

**How it shows.** An update in shard 1 gives one of the registrar's names a server in a domain of shard 0. Five of shard 1's operators pause before the gateway has read that. The delete of the domain gets 1000.

**The cause.** A shard that answers no lookup [is taken to have no more writes](epp-dead-shard-stops-deletes.md) than the gateway has read.

**The cure.** To the gateway, a silent shard with such an update looks the same as one without, so no wait can be sure. The harm was that whoever claimed the deleted name could answer for the other. A server is now [pinned to the tenure of its name](../references.md), and lapses with the release. The refusal stays as a courtesy, and the waits of four to twelve seconds before each delete are gone.

**The test.** `TestADeleteThatMissesAUserInASilentShardGivesItToNoStranger` in internal/gateway/epp.
