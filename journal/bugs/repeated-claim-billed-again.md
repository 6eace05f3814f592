# A list of claims that was run again was billed again

**It is fixed.** A tester, a model, found it.

**How it showed.** A sponsor ran `ark bulk claim` on 100 names three times. Twice it was told that all were unchanged, and its bill had 300 claims.

**The cause.** A seat knows a repeat only by its envelope. Each run signed and sealed anew, though its home held the name's certificate.

**The fix.** If the home shows that a name has been claimed, the command reads the outcome, and sends no envelope. The same three runs are billed 100. A home that has never seen the name still sends a claim, which is billed as any that loses.

**The test.** `TestAClaimThatHasAnOutcomeIsNotSentAgain`, in internal/cli/own.
