# While the log stands still, an EPP delete misses a name server that another program sets

**It is open.**

**Found by** a model that read the code.

**How it showed.** With all proposals dropped, another program's update put a server in `shop.ark`, and was saved. The gateway then signed and sent the release of `shop.ark`.

**The cause.** Updates go on in a standstill, and reach the feed only after it. A delete [waits three seconds](epp-delete-misses-a-new-update.md).

**Why no longer wait cures it.** A standstill has no bound, and an idle shard's feed looks the same. A newer checkpoint is no proof either, since the log can end one without the update's receipts.

**What would cure it** is a second horizon, for which each operator names the checkpoint that holds every update that it has endorsed. That takes a new version of the protocol, and was not tried.

**The test.** `TestADeleteSeesAnUpdateThatWasSavedWhileTheLogStoodStill`, which is expected to fail.
