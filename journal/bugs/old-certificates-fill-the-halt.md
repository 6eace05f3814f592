# Owners' old certificates filled a halted operator, which then dropped the one that mattered

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Four registrars handed in 47,362 certificates of writes that the halted operator's ledger had. The owner of the only write at risk was told that it had been handed in, and the rescue lost it.

**The cause.** A certificate counted as news unless it was of an earlier epoch, and an epoch lasts as long as its roster. And a full operator [still acknowledged](handed-in-certificate-is-not-stored.md).

**The fix.** The halt opens its ledger, and passes over any version that this has. An operator without a sound ledger cannot tell, and can still be filled. It then hangs up, and no owner is told that it has taken anything.

**The cost.** The halt begins to listen only once the ledger is open, which takes as long as it does at a start.

**The test.** `TestAHaltedOperatorKeepsNoCertificateOfAVersionThatItsLedgerHas`, in internal/server/rescue.
