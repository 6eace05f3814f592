# The retry of a saved request said that nothing had changed

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** In an outage, `bulk transfer --job`, a row with `from`, and `claim --from` each exited with 6 on a second laptop. All had been saved.

**The cause.** Three places decided whether a request may have run elsewhere, and each knew only some of the ways.

**The fix.** `writeFlags.mayHaveRun` decides it for commands and rows, and `own.Unsure` turns 6 into 7. It covers `ark submit` too, since anybody may have sent that draft.

**The cost.** Such requests exit with 7 in an outage even on their first run.

**The test.** `TestARequestThatMayHaveRunElsewhereDoesNotSayThatNothingHasChanged` in internal/cli/own.
