# A log that was damaged before the first start stopped both `init` and `run`

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `run` said that the preparation was interrupted, and asked for `init`, which failed on the damaged log. No release had this bug.

**The cause.** [The verdict `Unfinished`](failed-init-cannot-be-repeated.md) took a damaged first frame for one that was never written.

**The fix.** The verdict goes by the log's own test of damage. A damaged log is never unfinished, so `run` sets it aside and rejoins, as at any later start.

**The test.** `TestADamagedFirstLogIsNotTakenForAnInterruptedPreparation`.
