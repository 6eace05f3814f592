# After a rescue, a job that 691265f4 had finished exited with 9 for good

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The rescue had kept the rows, and `ark renew` had exited with 0.

**The cause.** [A row counts again](job-never-succeeds-after-a-rescue.md) by its record's digest, which that release did not store.

**The fix.** The digest is taken from the home's certificate of the row's version, if that record is as the row asks.

**The cost.** A rival of that version with the very same content, whose certificate the home has got since, passes for the row's own record.

**The test.** `TestAnOlderHomesJobSucceedsAgainOnceItsRowsAreRenewed` in internal/cli/bulk.
