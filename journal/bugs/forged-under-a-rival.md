# An operator that was deceived under a rival change never returned

**How it showed.** Seeds 11001490, 11002030 and 11006550 of the simulator found it. Retired keys showed an operator that had lost or missed the changes of roster a rival of one, and led it into a forged epoch under that.
It then heard the true changes and fell silent, as it must. But it kept the forged ledger, and fetched true checkpoints in vain. In one seed it stopped, with "the ledger is damaged". It has not been shown on real processes.

**The cause.** A ledger gives way only if its checkpoint has a retired signer. Since [signatures cover their roster's record](framed-on-a-forged-chain.md), one that was signed under a rival does not verify at all, and so was not called retired.

**The fix.** A ledger's own checkpoint has verified once. If it no longer does, that counts as a retired signer would. Its pages are set aside, and not deleted.

**The test.** `TestALedgerThatWasForgedUnderARivalChangeIsGivenUp` in the ledger. The three seeds pass too.

**The cost.** Nothing.
