# `ark rescue apply` let a restored backup vote again

**It is fixed.** A tester, a model, found it.

**How it showed.** Five parties backed up data and keep while they were halted, and restored both long after the rescue. `run` told them to apply, which succeeded. Beside four liars they gave a saved name a second owner.

**The cause.** The restored file `halted` still named a survey of the plan, and only the keep could have shown that the key had run since.

**The fix.** A directory that is found to be a copy loses the survey in its `halted`. `apply` then refuses it, and says what to do with a backup.

**What is left.** The backup of a halted directory that had no log shows no sign of being a copy, and neither does a snapshot of a whole machine.

**The test.** `TestAPlanIsNotAppliedAgainToARestoredDirectory`, in internal/cli/govern.
