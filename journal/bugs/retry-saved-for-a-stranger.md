# Go's `Claim` succeeded for a stranger's name, after an earlier call had had no outcome

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Against `ark dev`, a program called `Claim` with a deadline of some milliseconds, until one call had no outcome and was saved. It released that name, and a stranger claimed it. The same `Client` then called `Claim` again, and got no error. If the first call had had its outcome, the second was lost, as it should be.
Three such calls at once were each told that the record was their own, so each would have held a lock.

**The cause.** [A `Client` remembers](../claims-without-a-link.md) a claim with no outcome, and sends that record again. It then judged the record as if this call had signed it, however long ago it had been saved. The test that had demanded `ErrReleased` here had been changed to expect success.

**The fix.** A call that takes a record up looks the name up, and succeeds only if that is as it asks. Only the first such call to end gets an `Outcome` that is no `Duplicate`.

**The cost.** One lookup in such a call. It is also told that it has lost if the record is saved and overtaken during the call itself.

**What is left.** JavaScript's `claim` succeeds in this case, as it does with `earlier`, and gives the name's `newest` record beside its own.

**The tests.** `TestAClaimThatIsCalledAgainDoesNotSucceedForAStrangersName`, `TestOnlyOneOfTheCallsThatRepeatAClaimTakesALock` and `TestAClaimThatIsCalledAgainAfterAnUnknownOutcomeDoesNotUndoARelease` in client.
