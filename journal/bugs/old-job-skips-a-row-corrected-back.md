# In a job that release 691265f4 began, a row that was corrected back was called saved, and not written

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The release ran one job with address A, and then with B. After the upgrade, the row with A printed `saved,2`, and the name kept B.

**The cause.** The release keeps a file for every row. [The fix for new jobs](corrected-back-row-called-saved.md) took any such file for the job's last row.

**The fix.** The name's other files are read too, finished or not. Each is named by a hash of its job and its row. The row is guessed from its record, and the hash confirms the guess and shows the job.
If a later row is of this job and command, the row is written. If all later rows are of others, it gives its earlier result.

**The cost.** A cell that was mended, as by a final dot, cannot be guessed. After such a row, an older row of `ark bulk set` exits with 3 and asks for a new job, even if the two were of different jobs.
An older row of `ark bulk claim` still gives its earlier result then, which is wrong only if the same job has claimed the name anew after a release.

**Since then** [a row is a request of its own](../request-ids.md), so one that is corrected back is told its first outcome, and the guess is gone. `TestNoRowOfAnOlderHomesJobIsWrittenAgain` in internal/cli/bulk demands that such a row is called superseded, and not saved.
