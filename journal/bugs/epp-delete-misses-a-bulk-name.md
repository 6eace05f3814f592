# An EPP delete released a name in which another of the registrar's had its server.

**It is fixed.** It was found by a tester, a model.

**How it showed.** `user.ark` came from `ark bulk`, or the store had been lost. The delete of `provider.ark` got 1000, and a stranger claimed it. The same bug had been listed as epp-delete-orphans-a-server.

**The cause.** The gateway knew only of the domains that some command had named.

**The fix.** It reads the feed of changes from the beginning, and stores each server in another .ark name that one of its key's names has used. A delete waits for every shard's feed, and looks those names up. The mirrors' index of keys was rejected, since nothing proves it complete and a registry need not have one.

A new store reads the whole ledger once, at about 250 bytes a write. A domain's delete gets 2400 until then, and [may while a shard is down](epp-dead-shard-stops-deletes.md). Updates that have yet to reach the feed have [their own page](epp-delete-misses-a-new-update.md).

**The test.** `TestADeleteFindsAUserThatNoCommandHasNamed`.
