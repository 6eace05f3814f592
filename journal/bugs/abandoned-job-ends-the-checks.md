# After a killed job, later jobs no longer checked its names before they wrote

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A job was killed, and its file run again without `--resume`. A later file with two faulty rows wrote its 18 others.

**The cause.** A name counted as in doubt while it had any job's signed record, and only that job removes one.

**The fix.** A row is in doubt only if its name has a pending record, or a record of this very row and job.

**The test.** `TestAnAbandonedJobSparesNoLaterRowItsChecks` in internal/cli/bulk.
