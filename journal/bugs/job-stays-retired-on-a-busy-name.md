# After a rescue, a repeated job still exited with 9 if a row's name had over 16 later versions

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The rescue had kept every version, and `ark renew` had exited with 0.

**The cause.** [A row counts again](job-never-succeeds-after-a-rescue.md) once its own certificate is valid, and `ark renew` leaves so old a one as it is.

**The fix.** If the home's last certificate of the name is valid, the job asks the registry which record has the row's version. The hash links in the home would not do, since other homes may have written the versions in between.

**The cost.** Each repetition of the job reads those names' histories back to the row.

**The tests.** `TestAJobSucceedsAgainAfterARescueThoughItsNameHasManyLaterVersions` and `TestAJobDoesNotTakeARivalForItsRowThoughALaterVersionIsRenewed` in internal/cli/bulk.
