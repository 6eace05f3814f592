# A resumed bulk job exited with 6, though an earlier run had saved rows

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With one of two shards down, the open rows could not be checked. Code 6 says that nothing has changed, and 10,000 rows were saved.

**The cause.** Only the end of a run counted the rows of earlier runs, and the check before it did not.

**The fix.** Both choose their code in one place. That costs nothing.

**The test.** `TestAResumedJobThatCannotBeCheckedDoesNotSayThatNothingHasChanged` in internal/cli/bulk.
