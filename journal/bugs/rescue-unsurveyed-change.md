# A rescue gave up a saved change of roster that a survivor could prove

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** The disks were lost within a second of a change of roster. The plan became a rival of that change, so every client that held it refused the rescue. If the newest ledger had the change, no plan could be made from it.

**The cause.** The plan knew only the changes in the file `rosters`, which an operator writes a little after its ledger.

**The fix.** The plan also follows a change whose certificate a survivor or an owner holds, and one that the newest ledger proves. Seats that were to be replaced stay replaced.

**Tests.** `TestAPlanFollowsAChangeOfRosterThatOnlyTheLedgerHas` and `TestAPlanFollowsAChangeOfRosterWhoseCertificateASurvivorHolds`.

**The cost.** In the second case the ledgers are read twice.

**Tried against it**, by reading. Certificates of several changes may come in any order, and a false one is passed over. A certificate is followed only beyond the chains that the sources show, so it cannot displace one of those.

**An independent attempt to break it** looked, by reading, at an operator that holds a change of which the plan is a rival. `apply` refuses it and changes no roster, so it has to join as one that took no part. Nothing else was found.

**What is left.** A certified change that no source knows of: see [the threat model](../../docs/security.md#a-rescue).
