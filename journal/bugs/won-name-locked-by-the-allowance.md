# The winner of an interrupted claim could not change the name while allowances were empty

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A claim was interrupted while it waited for its draw, and won. Once the allowances had run out, `ark claim` and `ark set` exited with 14, and `ark list` left the name out. An EPP create stayed pending likewise.

**The cause.** A stored claim was settled by sealing and sending it again. A seat cannot see the name, so it charged for the envelope or refused it.

**The fix.** Under `client.Repeated`, a version 1 is sent only if a private lookup shows no outcome. Package owner settles every stored record in that way, and so makes any claim that follows one. A claim that is refused for want of allowance or of an opening is followed by the same lookup. The claims of one client share these lookups, so a resumed job does not fetch 15 kB for each row.

**The cost.** A stored claim with no outcome waits for that lookup, which takes up to a checkpoint, and is not sent while no lookup is answered. One that is still waiting for its draw has no outcome to read, and so is sent and paid for again.

**The test.** `TestTheWinnerOfAnInterruptedClaimNeedsNoAllowance` and `TestAClaimThatHasAnOutcomeIsNotSentAgain` in internal/cli/own.
