# One liar could make every honest operator wait to rejoin

**It is fixed**, for each seat's first rejoin in a day. Later ones are [paced](../restarts.md#the-ration) as before.

**Found by** a model that read the documents.

**The cause.** The day's two free rejoins are the shard's. Once a liar had used them, an honest reboot in a busy shard waited for up to 30 checkpoints.

**The fix.** The fold lets nobody wait when five seats ask. So proven operators *second* a seat's first request of a day, by asking too under the nonces that they have. Neither the fold nor a message changes, so operators of release 691265f4 follow.
A ration for each seat in the fold had been tried, and those [could not follow it](urge-stops-a-half-upgraded-log.md).

**The cost.** A second liar's request looks like an honest one. So four liars [end five epochs at once](five-ends-at-once.md) in a day, where they ended two. Each operator counts in its memory, so after an honest operator's restart they can end four more.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so rejoins are neither rationed nor seconded. `TestAttackByAskingToRejoinForMinutes` and `TestABootedOperatorAnswersSoonWhileLiarsRejoin` in the simulator show that an honest operator is soon back beside liars who keep rejoining.
