# A program that claims a name or else sets it wrote twice with one id

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** Its retry found the name claimed, and set it. That undid a later change. Also, a transfer with the word of an earlier edit passed for that edit.

**The cause.** [The search](library-request-repeated-across-a-change-of-keys.md) still passed over one kind of record, the claim. And it asked what the earlier record held, and not what it had changed.

**The fix.** In the libraries every record with the id counts. A call succeeds only if that record has itself made the call's change.

**The cost.** A program cannot give one id to two changes of one name.

**The test.** `TestAProgramThatClaimsANameOrElseSetsItWritesOnceForOneID` in client, and js/test/owner.test.js.
