# A bulk job from before the upgrade was carried out again after it

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A job transferred a name under 95d457b7. After the upgrade the name came back, and the same job, on another laptop, transferred it again.

**The cause.** The search for the id stopped at the first record in format 1, which has none, and reported that the job had not run.

**The fix.** For a row of a named job, a version in format 1 that is as the row asks makes the answer to [whether a request has run](../has-it-run.md) "cannot tell". The row is refused, unless the name is as it asks now. A single command with `--job` never ran in format 1, so it is not affected.

**The cost.** A new job that puts back data from before the amendment needs a `from` column.

**The test.** `TestAJobFromBeforeTheAmendmentIsNotRepeatedAfterIt` in internal/cli/bulk.
