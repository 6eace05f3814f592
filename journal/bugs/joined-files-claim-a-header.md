# A bulk job of two joined Excel files claimed the second file's header as a name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `cat a.csv b.csv | ark bulk claim -` registered domain.ark, and exited with 0.

**The cause.** Only the first byte order mark was removed. The second hid its header from the checks, and the mapping of names then dropped it.

**The fix.** Marks are removed at the start of every line.

**The cost.** None.

**The test.** `TestASheetThatCouldBeMisreadNamesTheCause` in internal/cli/bulk.
