# An honest operator was convicted after losing its disk

**Found by** the review of d98578b, in its third look at safety.

**How it showed.** Retired keys let a wiped operator into the registry's first epoch, where it signed a batch under a number that it had used long ago. Its peers took the two for evidence. Besides, whoever found an honest operator's retired key could sign both sides of a case.

**The cause.** Evidence was accepted from any roster, however many of its keys had been retired.

**The fix.** A case convicts nobody if the accused key has left the roster, or if its roster or the one before has lost [four keys](framed-with-its-own-vote.md). ([One key of its own roster](two-logs.md) is now enough.) That holds in the Go, JavaScript and Python verifiers, `ark verify`, `ark evidence` and the page. Operators drop such cases when the roster advances, and [a wiped one keeps its rosters](five-seated-signers.md).

**The tests.** `TestAttackByFramingAnOperatorThatHasLostItsDisk` in the simulator, the vectors for framing, and `TestVerifyJudgesEveryPublishedFile`.

**The cost.** True evidence lapses too, once the liar has been replaced.

**A second reader** compared the rule for evidence in the three verifiers, by reading, and they agree. It did not protect an operator that follows [a forged chain](framed-on-a-forged-chain.md).

**What is left.** A verifier that is offline, and knows no later roster than the file shows, cannot tell.
