# After a rescue, a spent quota was refilled out of another's

**It is fixed.** A tester, a model, found it.

**How it showed.** Of two sponsors with 100 each, one spent all. After a rescue that took 50 seconds, they had 79 and 78.

**The cause.** [The allowance](rescue-refills-allowances.md) earned nothing while the registry was down, but the quotas did.

**The fix.** A restart carries the agreed time over with the debts, so both earn as they would in a stall of that length.

**The test.** `TestTheTimeThatARescueTakesRefillsNoQuotaOutOfAnothers`, in internal/server/operator.
