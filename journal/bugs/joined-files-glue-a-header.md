# A bulk job of two joined files claimed the first one's last name with the second one's header attached

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The first file had no last line break, and the job registered peardomain.ark.

**The cause.** [Byte order marks](joined-files-claim-a-header.md) were sought only at the start of a line, and the mapping of names drops one inside a name.

**The fix.** A mark inside a name, or in the last column, makes its row faulty.

**The cost.** Files without marks show no sign of such a join.

**The test.** `TestASheetThatCouldBeMisreadNamesTheCause` in internal/cli/bulk.
