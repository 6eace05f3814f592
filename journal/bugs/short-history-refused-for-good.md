# A short history was refused for good while a client read others' long ones

**It is fixed.**

**Found by** a tester, a model, by reading.

**How it showed.** One Client holds at most 256 MiB of histories at once. No document said so, and a call that found that room taken by others got a refusal that was not temporary.

**The cause.** One error stood for a history that is too long, and for one that has to wait.

**The fix.** The refusal is temporary unless the history alone is too long. The comment of `History` states the limit.

**The cost.** None.

**The test.** `TestHistoriesShareOneBudgetThatAClaimDoesNotNeed`.
