# An EPP delete misses a name server that another program has set in a shard which then stops answering

**It is open.**

**Found by** a tester, a model.

**How it shows.** An update in shard 1 gives one of the registrar's names a server in a domain of shard 0. Five of shard 1's operators pause before the gateway has read that. The delete of the domain gets 1000.

**The cause.** A shard that answers no lookup [is taken to have no more writes](epp-dead-shard-stops-deletes.md) than the gateway has read.

**Why it stays.** To the gateway, a silent shard with such an update looks the same as one without. The only sure cure is to refuse every delete while any shard is silent, which brings back the bug of that page. That was not tried.

**The test.** `TestADeleteSeesAnUpdateInAShardThatNoLongerAnswers` in internal/gateway/epp, which is expected to fail.
