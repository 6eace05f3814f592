# Four liars could get two certificates for one slot

**Found by** the review of d98578b, in its part on the safety of the core.

**How it showed.** An owner signed a transfer and a release of one version. The recipient held a valid early certificate, and the ledger had the release. It took four liars and the network, and no crash or disk fault.

**The cause.** The signer gives frames up at one trim, and deletes them at the next. A resumption between the two read them again, and took back a mark that had been forgotten. The operator gave a receipt on the strength of that mark, and stored nothing, and then the next trim deleted its only copy.

**The fix.** Reading the frames again cancels the pending trim. The simulator's referee now checks at every trim and start that all which binds an operator is on its disk.

**The tests.** `TestAttackOnAMarkThatAResumptionBringsBack` in the simulator. Two later rules stop that attack too, so its mutation takes out all three. `TestFramesThatAreReadAgainAreGivenUpNoLonger` in the signer fails without this one alone.

**The cost.** Some frames are kept for one checkpoint longer after a resumption.

**Tried against it.** A second reader made 186 random runs of the simulator, mostly of four seats, with more isolations, restarts, rival updates, releases shown to one operator and snapshots as bait than usual, and each frame in a file of its own. The referee examined 14,780 disks over 879 resumptions, and found nothing missing.
A later attacker had a mark come back after its rival had been endorsed early: `TestAttackOnAMarkThatComesBackAfterItsRivalWasEndorsed`. It also made 740 [runs with a puppet](../attacks-on-the-fixes.md#the-fifth-on-safety), which found this bug in 2 of 8 runs once the fix was taken out. Nothing gave.
