# The retry of a job that had had nothing to do undid a later change

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ark add --job` found its record there already. The record was removed, and the same command put it back.

**The cause.** A run that changed nothing wrote no record, so the history had no sign of it.

**The fix.** With `--job` and no `--from`, such a run saves a version that differs only by its id. That holds for a claim too, and for a run that loses to the same change by another request. A transfer or a release that another request has made can no longer be signed for, so it is refused. A bulk job whose word was drawn at random keeps the trace in its home, which is the only place where it can be resumed.

**The cost.** Each idle command or row of a named job is a write, and is called saved. An idle transfer or release with `--job` exits with 5 in place of 0.

**The test.** `TestAJobThatHadNothingToDoUndoesNoLaterChange` and `TestEachRequestHappensOnceWhateverIsRetriedWhereAndWithWhichKey` in internal/cli/own, and `TestAJobWithADrawnWordWritesNoRowThatHasNothingToDo` in internal/cli/bulk.
