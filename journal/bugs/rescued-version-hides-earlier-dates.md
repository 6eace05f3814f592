# One undated version hid the dates of those before it

**Found by** a tester, a model, at 344c211f.

**How it showed.** A rescue carried version 3 of five. `ark prove` refused a time between versions 1 and 2.

**The cause.** The binary search took an undated version for an early one, which holds only for imports.

**The fix.** At an undated version the search tries another, and chooses no side.

**The cost.** To refuse a time within a long run of undated versions, it reads the page of each.

**The test.** `TestOnlyATimeNextToAnUndatedVersionCannotBeProven`, which tries every pattern of eight versions.
