# After an operator had rebooted, a large home handed in its old certificates and not its last

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A home had 17,000 certificates that a rebooted operator had signed, and one later write that it had not. The home was told that its newest had been handed in, and the rescue lost that write.

**The cause.** The client kept the 16,384 certificates with the highest batch numbers. A rejoin puts the seat's life into the high bits of those.

**The fix.** Numbers are compared only within one seat. A certificate's age is the median, over its signers, of how many of the others each has signed later. Four liars cannot move a median of nine.

**The cost.** None that was measured.

**The test.** `TestTheLastCertificatesComeFirstWhoeverHasSignedThem`, in client/internal/write.
