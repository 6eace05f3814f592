# An operator that is away until its allowance is full does not bill the claims that were under way

**It is open.** A model that read the documents found it. Most of it is fixed.

**How it showed.** A kill lost 238 of 2,000 claims from a bill, and so could any catch-up by a checkpoint.

**What is fixed.** [Tabs are stored](restart-spends-anothers-quota.md) before their bundles leave. The file `quotas` closes a tab and holds the bill's new totals in one write, so a crash before the day's file is written loses nothing. After a catch-up, the desk bills the open tabs as far as the seat's allowance shows them to be paid. It looks for the tabs that add up to the payment. Taking the oldest that fitted lost a bundle of 256 in two runs of five, on a busy machine.

**What is left.** An allowance that has been full no longer shows what was paid before. A bundle that was entered then looks just like one that reached nobody, since the log's tallies are gone and the envelopes are sealed. The seat bills neither, and no quota suffers. Nor does it bill a payment that [may be any of several sponsors'](crash-bills-the-wrong-sponsor.md). And if several sets of tabs add up to the payment, it may pick a bundle that is entered only later, and so never bill the true one: two runs of five, each with four kills and catch-ups on a starved machine, billed about 1,980 of 2,000. The loss is at most what was under way. A count of payments in the fold's state would cure it, but needs a new protocol. A keep that is lost without a backup still takes its bills with it.

**Measured.** A wrong pick also cost an idle sponsor up to 10 of its quota of 5,000, until the desk charged the picked tab's quota again when its bundle was entered. With that, three runs at once, each with four kills and absences of 12 seconds, billed 2,000, 2,000 and 1,996 of 2,000 claims. The idle sponsor kept all 5,000 in each.

**The tests.** `TestUseIsBilledThoughTheAllowanceIsFullAgainWhenTheSeatReturns`, in internal/server/operator, is expected to fail. `TestBillsAndQuotasAreExactThoughTheSeatStopsUnderLoad`, beside it, and `TestACrashBetweenTwoFilesLeavesTheBillAsTheQuotas`, in internal/server/sponsors, pass.
