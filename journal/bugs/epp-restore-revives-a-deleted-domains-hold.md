# A restored EPP gateway gave a new domain the hold, locks and name servers of a deleted one.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The end of the hold published the former customer's server. A transfer away and back did the same, and the former contacts came back too.

**The cause.** The store and the newest version alone do not show whether they are of one domain.

**The fix.** The gateway [replays the name's history](../epp.md#which-is-right-the-store-or-the-ledger), and begins anew at a release or the use of a transfer code.

**The test.** `TestABackupGivesTheNextCustomerNothingOfTheLasts`.
