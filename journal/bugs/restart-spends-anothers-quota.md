# A restart of an operator took one sponsor's claims out of another's quota

**It is fixed.** A tester, a model, found it.

**How it showed.** An operator had four orderly restarts while one sponsor made 2,000 claims. That sponsor was billed for 799. Another, which had sent nothing, lost 628 of its 5,000.

**The cause.** Whose claims a bundle held was only in memory. The log still charged the seat, and the desk spread the difference over every account.

**The fix.** A seat with sponsors stores each bundle's tab in its keep before it sends the bundle. After a restart it settles the tabs by the blocks that it folds again, or [by its peers' word](bill-loses-use.md). The same run now bills 2,000, and leaves the other sponsor its 5,000. [Sponsors](../sponsors.md#tabs-on-disk) has the other options.

**The cost.** Claims at such a seat wait for one or two files of the keep to be replaced. That was not measured. The file `quotas` has a second version, and the first is still read.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs. `TestBillsAndQuotasAreExactThoughTheSeatStopsUnderLoad` in internal/server/operator still demands the exact bill, and the idle sponsor's whole quota.
