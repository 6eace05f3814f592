# One address could take ten cores of every operator with requests for history

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** A request of 40 bytes for version 1 of a name with 256 versions took 3.5 ms, and one address could make 3,000 a second.

**The cause.** The ledger walks back from a milestone, and the source paid only for the records that were returned. Histories also bypassed the capacity that keeps readers from an operator's processor.

**The fix.** The source pays for every record that is read and every KiB that is sent. At an operator, histories have a budget apart from lookups, in which sources take turns.

**Tests.** `TestASourcePaysForEveryRecordThatItsHistoryReads`, `TestAMobOfLookupsDoesNotCrowdOutHistories` and `TestAnOperatorServesAMobOfHistoriesInTurnAndWithinItsCapacity`.

**The cost.** An operator reads 20,000 records of history a second for strangers, and 5,000 if it has relays. Mirrors have no such total.

**Tried against it.** The first cure paid for histories from the capacity for lookups. Forty addresses that asked for lookups then kept that too low for any page of 200 versions.

**A second reader** read the charges for requests that are sent ahead of their debts, or whose sender hangs up, and found no way round them.

**What is left.** A request is refused if its turn takes 2 s. Behind relays, by arithmetic, some 13 addresses that ask for the dearest pages can make it so. The reader then needs a mirror, or another operator.
