# A bulk job left out, in silence, a row whose first cell began with "# "

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Under the header `Order,Name`, the row `# 1001,shop.ark` had no result, and the job exited with 0.

**The cause.** Comments were dropped before the header had said which column holds the names.

**The fix.** Such a line is refused with its number, before anything is written. It is not carried out, since its author may have meant to switch it off.

**The cost.** Where the names are not in the first column, a comment below the header may have no cell in their column.

**The test.** `TestARowThatBeginsAsACommentDoesIsNotDroppedInSilence` in internal/cli/bulk.
