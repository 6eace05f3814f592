# An operator that is killed again and again as it rejoins can take a minute to return

**It is open.** It costs only time.

**Found by** a model that read the documents, in [the ration of rejoins](../restarts.md#the-ration).

**The cause.** A request's nonce dies with its process, so each kill costs a new rejoin. In a busy shard a seat's third waits for 30 checkpoints, and its fourth for 60.

**What was tried.** With [a seat's first three requests of a day seconded](../../experiments/progress/killed-rejoin-starts-again.patch), and not only [the first](one-liar-spends-the-rejoins.md), the test passes. But four liars could then end 12 epochs at once, and `TestAttackByHavingEveryRequestSeconded` fails.

**What to try next.** Keep the waiting nonce in the machine's memory, and erase it there before the key signs anything in the epoch that grants it. That is a rule of safety, so begin with `spec/epochs`. It would also allow a cure of [twenty-ends](twenty-ends.md). An operator that takes its nonce up again must then wait at [the fence](key-returns-within-a-minute.md), as one with a grant does.

**The test.** `TestAKillDuringARejoinCostsNoNewOne` in the simulator is expected to fail. After three kills the return takes 56 s, and it allows 30.
