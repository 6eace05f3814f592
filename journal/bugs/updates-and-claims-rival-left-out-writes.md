# After a rescue, a repeated claim takes the version of its own home's saved write

**It is open.**

**Found by** a tester, a model.

**How it showed.** A rescue left out a claim and the update after it. The same claim was made again before `ark renew`, and the update could not be put back. An EPP create does the same, and `ark updates` did so to an update of its own.

**The cause.** The guards of [commands](change-rivals-a-left-out-write.md) and of [the EPP gateway](epp-note-rivals-a-saved-write.md) compare the newest record with the home's certificates. A claim reads no record first.

**What is fixed.** `ark updates` has the same guard, and answers SERVFAIL for such a name until `ark renew` has run. `TestNoUpdateTakesTheVersionOfALeftOutWrite` shows that.

**What would cure the rest** is a lookup before the claim of a name that the home has a certificate of. That was not tried.

**The test.** `TestAClaimDoesNotTakeTheVersionOfTheHomesOwnLeftOutClaim` in internal/cli/own, which is expected to fail.
