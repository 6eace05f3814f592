# A job asked for `ark renew` for good, once its lost row had been given up

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue lost a row, and the owner removed its certificate as advised. Every later run exited with 9.

**The cause.** A row from before a rescue counted only if the home had a renewed certificate of it. There was no way to learn that it was lost.

**The fix.** Such a row goes to package `owner` like any other, which asks the registry. It is then told its old result, or is written again. The job's own checks of certificates are deleted.

**The cost.** The first run after a rescue makes a lookup for each finished row.

**The test.** `TestARowThatARescueHasLostIsWrittenAgainOnceItIsGivenUp` in internal/cli/bulk.
