# After a rescue, an EPP update ended the gateway's own write to a left-out plan

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out an `ark redeem --keep-registrar` and the gateway's hold, which was in the plan. The next update got 1000, and took the version that was to include the plan.

**The cause.** The gateway asked about a plan's left-out writes only if the rescued record included that plan.

**The fix.** It notes a plan that a domain is found to have left after a rescue, and asks about that one too.

**The cost.** One more table in the store, and one more lookup for the next command on such a domain.

**Since then** this fix has gone, with the restoring of writes by `ark renew`. [Today's guard](next-write-takes-a-lost-version.md) looks only at the name that is written. So, by reading, an update can again take the version in which another home had included the plan. No test guards this case.
