# After a catch-up, one sponsor could be billed for another's claim

**It is fixed.** A tester, a model, found it in the fix of [restart-spends-anothers-quota](restart-spends-anothers-quota.md). No release had it.

**How it showed.** One sponsor's bundle never left the seat, and a second's was entered just as the operator was killed. The operator returned by a checkpoint, and billed the first.

**The cause.** The allowance shows how much was paid, and the desk gave that to the oldest open tabs.

**The fix.** The desk does not guess. [Five peers name the bundles](bill-loses-use.md) that were paid for.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs, and has nothing to guess. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator and `TestBillsAndQuotasAreExactThoughTheSeatStopsUnderLoad` in internal/server/operator demand each of two sponsors' bills after a kill.
