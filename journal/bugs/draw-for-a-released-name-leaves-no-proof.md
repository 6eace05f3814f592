# The losers of a draw for a released name were shown no lot

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** They got no `.lost` file, as the losers of a new name do.

**The cause.** `ViewDraw` compared versions. A loser's claim is version 1, and the winner has been placed after the release.

**The fix.** It asks whether the two compete for one slot, as the libraries do.

**The cost.** None.

**The test.** `TestALoserCanCheckTheDrawForAReleasedName` in internal/cli/own.
