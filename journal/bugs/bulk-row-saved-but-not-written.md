# A row that a job had done before was called saved, though the name had other data

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One job set a name to A, to B and to A. The last run said `saved` and exited with 0, and the name kept B. It is [corrected-back-row-called-saved](corrected-back-row-called-saved.md) again.

**The cause.** A stored result was reported as if it were this run's, and only a free-text cell hinted otherwise.

**The fix.** A run looks up the names of the rows that are done. If one is no longer as its row asks, the result is `superseded`. If the job itself has set the other data, the exit code is 11 too. The row is not written: A, B, A is also the start of a script with two files that is run again, and that must write nothing.

**The cost.** A resumed job looks up its finished rows. The retry of a script that sets one name from two files with one word exits with 11 for the first file.

**The test.** `TestARowThatIsCorrectedBackIsNotCalledSaved` and `TestOneJobWithTwoFilesMakesEachChangeOnce` in internal/cli/bulk.
