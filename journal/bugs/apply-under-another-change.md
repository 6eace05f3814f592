# `ark rescue apply` called an operator's rosters those of another registry

**How it showed.** A tester of the fixes applied a rescue on an operator that had followed a change of roster which the rescue gave up, three times. The command said that the stored rosters were "not of this registry", and not what to do. Nothing was changed.

**The cause.** That refusal had no case of its own.

**The fix.** The command says that this operator cannot be one of those that restart, and how to let it rejoin.

**The test.** `TestAnOperatorUnderAChangeThatTheRescueGivesUpIsToldSo`.

**The cost.** The exit code is 5, and not 8.
