# A server with an empty disk said that no name had ever been claimed

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** While a new mirror or a wiped operator caught up, a reader who allowed stale answers was told that a saved name had never been claimed.

**The cause.** An empty ledger is at checkpoint 0, which verifies as well as any.

**The fix.** It is a case of [the rule for old disks](old-mirror-answers.md). At checkpoint 0 a server answers only once 9 operators have shown their checkpoints and none has a record, however long that takes.

**Tried against it.** The first cure was content with any operator's checkpoint. So one liar that showed checkpoint 0 brought the bug back.

**The tests.** `TestAServerWithAnEmptyDiskCatchesUpBeforeItAnswers` and `TestAMirrorWithAnEmptyDiskDoesNotTakeALiarsWordThatNothingHasHappened`.

**The cost.** A server at checkpoint 0 that starts in an outage gives no answer, even if the registry really is that new.

**An independent attack.** By reading, it tried a liar who is the first to answer, with an early checkpoint that has no names and is not number 0. The first checkpoint of any honest operator then keeps the server silent while its pages come.

**What is left.** A new mirror that reaches only liars takes the oldest true checkpoint that they care to serve, and answers from it. It then says that it does not know how old that is.
