# A repeated command with `--from` exited with 6 although an earlier run had saved its change

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** If the name could not be read, the repetition said that nothing had changed.

**The cause.** The exit code spoke only of that run, but `--from` makes all runs one request.

**The fix.** A command with `--from` that cannot reach the registry exits with 7. So does a first run, since it cannot know what another home has done.

**The test.** `TestACommandThatAnotherHasFinishedIsNotAppliedAgain` in internal/cli/own, which had expected 6.
