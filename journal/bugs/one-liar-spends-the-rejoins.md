# One liar could make every honest operator wait to rejoin

**It is fixed.**

**Found by** a model that read the documents.

**The cause.** The day's two free rejoins were the shard's. Once a liar had used them, an honest reboot in a busy shard waited for up to 30 checkpoints, and beside four liars [names could not be read](unread-after-a-restart.md) meanwhile.

**The fix.** Operators [urge](booted-operator-loses-the-draw.md) the request of a seat that has itself used fewer than two, and the fold then closes the epoch at once.

**The cost.** Four liars get eight ends at once in a day, where they got two. That is [liars-end-epochs](liars-end-epochs.md). One free rejoin for each seat would leave them five, but an operator that is killed as it returns needs two.

**The tests.** `TestAttackBySpendingTheRejoins` and `TestAttackByUrgingEveryRequest` in the simulator, each with a mutation.
