# A job that was resumed on a full disk reported saved transfers as errors

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A transfer was killed after 35 names had gone. The resumed job gave all 35 as `error`, with no word that they might be saved.

**The cause.** A row in doubt was called unknown only if the registry had not answered. And a packed home fails at the commit, whose error did not say that the write was saved.

**The fix.** Such a row is also `unknown` after a failure of the home, and the job exits with 7. The commit's error tells the earlier write's outcome.

**The cost.** None.

**The test.** `TestARowThatMayBeSavedIsNotCalledFailedWhenTheHomeFails` in internal/cli/bulk.
