# An operator that applied a rescue with the last release was convicted of lying when it upgraded

**It is fixed.** A tester, a model, found it.

**The cause.** 691265f4 ignores [the debts](rescue-refills-allowances.md) in a plan, so it signed another first checkpoint than the same operator did after its upgrade.

**The fix.** A plan's format is `ark/rescue/2`, which that release refuses. Its own plans are still read.

**The test.** `TestAPlanIsInAFormatThatTheLastReleaseRefusesAndItsPlansAreRead`, in internal/cli/govern.
