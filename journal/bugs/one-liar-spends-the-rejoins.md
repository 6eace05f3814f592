# One liar can make every honest operator wait to rejoin

**It is open.** It costs only time.

**Found by** a model that read the documents.

**The cause.** The day's two free rejoins are the shard's. Once a liar has used them, an honest reboot in a busy shard waits for up to 30 checkpoints.

**What was tried.** With [urging](booted-operator-loses-the-draw.md), each seat had two of its own, and the test passed. Four liars then got eight ends at once. It was undone, since older releases [could not follow](urge-stops-a-half-upgraded-log.md).

**What to try next.** The same ration in the fold, switched on by a rule of the roster or by a new version of the protocol.

**The test.** `TestAttackBySpendingTheRejoins` in the simulator is expected to fail.
