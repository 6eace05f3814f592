# An operator that had halted on an empty directory voted again once its volume was back

**It is fixed.** A tester, a model, found it.

**How it showed.** Five parties halted while their data volumes were unmounted, and a plan was signed. The volumes came back, the five started beside four liars, and saved a claim that the rescue then gave up.

**The cause.** The halt was noted only in the directory that it was run on.

**The fix.** The keep holds a halt that was made on a directory with no log. If the true directory returns, that is halted as it is opened, and keeps its log. The halt is called off as any other.

**The test.** `TestADirectoryThatWasAbsentAtTheHaltIsHaltedWhenItReturns`, in internal/cli/govern.
