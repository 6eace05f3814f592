# After a rescue, a spent quota was refilled out of another's

**It is fixed.** A tester, a model, found it.

**How it showed.** Of two sponsors with 100 each, one spent all. After a rescue that took 50 seconds, they had 79 and 78.

**The cause.** [The allowance](rescue-refills-allowances.md) earns nothing while the registry is down, but the quotas did.

**The fix.** The books note the last rescue, and the quotas skip the time up to a newer one.

**The test.** `TestTheTimeThatARescueTakesRefillsNoQuotaOutOfAnothers`, in internal/server/operator.
