# An operator that is killed again and again as it rejoins can take a minute to return

**Found by** a model that read the documents, in [the ration of rejoins](../restarts.md#the-ration).

**The cause.** A request's nonce dies with its process, so each kill costs a new rejoin. In a busy shard a seat's third waits for 30 checkpoints, and its fourth for 60.

**What was tried.** With [a seat's first three requests of a day seconded](../../experiments/progress/killed-rejoin-starts-again.patch), and not only [the first](one-liar-spends-the-rejoins.md), the test passes. But four liars could then end 12 epochs at once, and the test of that attack failed. It has gone with the ration, since [a rejoin ends no epoch](../lives.md) now.

**The cure.** The machine's memory holds the nonce of a waiting request, and the next run takes that request up. It is erased there before the key votes, so no earlier run has spoken under a nonce that is taken up. A spare may have run since it was granted, so that run waits at [the fence](key-returns-within-a-minute.md), which is why this had to come second.

It is not enough to erase the nonce when the operator is proven. `spec/epochs` shows an operator that votes from its disk in the very epoch that has granted its request, loses that disk, and takes the request up: a stale read in 16 steps. So it goes at the first vote of either kind.

**The tests.** `TestAKillDuringARejoinCostsNoNewOne` in the simulator, where the return took 56 s after three kills and may take 30, and `TestARequestIsNotTakenUpOnceItsRunHasBeenLetIn`.
