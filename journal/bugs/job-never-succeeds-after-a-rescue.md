# After a rescue, a repeated job exited with 9 for good

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Its rows had been kept, and `ark renew` had exited with 0. The job still said that they may have been given up.

**The cause.** A row's entry was judged only by the last rescue that was known when it was stored.

**The fix.** The entry has its record's digest, and counts again once the home has a valid certificate of that record.

**The cost.** None. A row that 691265f4 finished has no digest, and [its own page](old-job-stays-retired.md).

**The test.** `TestAJobSucceedsAgainOnceItsRowsAreRenewedAfterARescue` in internal/cli/bulk.
