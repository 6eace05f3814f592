# A liar's surplus receipts made a rescue drop a certified write

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** As with [the repeated nonce](repeated-nonce-loses-a-write-in-a-rescue.md), but with ordinary signatures. The liar's report for one bundle had 16 more receipts for another.

**The cause.** A running operator ignores a seat's further receipts for a bundle, but stores whole reports. The plan counted only 16 receipts of a seat for a bundle, and the surplus ones came first.

**The fix.** The plan counts every receipt. The cap had been there because the search for nine reports that count together compared every pair, and a liar's survey may hold millions. So for each update the plan merges a seat's reports into the least that they knew. For an honest seat that is a report which it has signed, since it learns of lives in the log's order. A liar could have signed it too. That takes whatever a running operator takes, in time that grows with the number of reports.

We also weighed taking a seat's first or last report by number. Neither is the one that was counted, since an operator forgets a bundle and hears of it again. The other limits on what a plan reads were compared with what an operator accepts: bundles pass the same check in both, and the lists in a survey have no bound.

**The cost.** None in a running operator.

**The test.** `TestAttackOnAProofBySurplusReceipts`, in internal/lab/sim, and `TestALiarsManyReportsChangeNoPlan`, in internal/server/rescue.
