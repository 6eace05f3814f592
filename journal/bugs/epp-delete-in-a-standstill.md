# While the log stood still, an EPP delete missed a name server that another program had set

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** With all proposals dropped, another program's update put a server in `shop.ark`, and was saved. The gateway then signed and sent the release of `shop.ark`.

**The cause.** Updates go on in a standstill, and reach the feed only after it. A delete [waits three seconds](epp-delete-misses-a-new-update.md).

**The fix.** No fixed wait can cure it, since a standstill has no bound. But a working log ends checkpoints even when it is idle. So a delete also waits until each shard has ended two more. One would not do, since the first after a standstill can lack the update's receipts.

A failed reading of another shard's feed used to count as that shard being down, though a standstill with a claim in it looks the same. Now only a failed lookup counts so.

**What it does not prove.** The checkpoints show that the log has moved, and not that it has this update. Only a second horizon would, for which each operator names the checkpoint that holds every update that it has endorsed. That takes a new version of the protocol. So a leader that keeps just those receipts out of two checkpoints could still hide the update, and so could a lying mirror that shows an old checkpoint first.

**The cost.** In an idle shard, whose checkpoints are five seconds apart, a delete takes up to twelve seconds in place of four. During a standstill of any shard it gets 2400. The gateway makes one more lookup a second in each shard.

**The test.** `TestADeleteSeesAnUpdateThatWasSavedWhileTheLogStoodStill`.
