# A watch's command that failed once got only the short form of a report

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** With `--json` that has no record, so a filter passed nothing on.

**The cause.** [A single failure](long-report-blocks-all-alerts.md) was taken for a refusal of the text.

**The fix.** Once the short form has passed, which shows that the command works, the whole is offered again.

**The cost.** After a passing failure the command gets both forms. One that fails, works and fails again still gets only the short one.

**The test.** `TestACommandThatFailsOnceStillGetsTheWholeReport` in internal/cli/read.
