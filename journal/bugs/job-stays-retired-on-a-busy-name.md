# After a rescue, a repeated job still exits with 9 if a row's name has over 16 later versions

**It is open.**

**Found by** a tester, a model.

**How it showed.** The rescue had kept every version, and `ark renew` had exited with 0.

**The cause.** [A row counts again](job-never-succeeds-after-a-rescue.md) once its own certificate is valid, and `ark renew` leaves so old a one as it is.

**What would cure it** is to follow the hash links from the row's record to a certificate that is valid. That was not tried.

**The test.** `TestAJobSucceedsAgainAfterARescueThoughItsNameHasManyLaterVersions` in internal/cli/bulk, which is expected to fail.
