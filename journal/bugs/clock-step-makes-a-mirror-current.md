# After its clock had been set back, a mirror that was cut off called itself up to date

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A mirror started with its clock two hours ahead, which was then put right. It lost its way to the operators, and `ark list --key` gave an old list as the whole, with exit code 0. A restart did not help.

**The cause.** The moment at which the ledger was last up to date was the highest reading of the wall clock, and was stored as such.

**The fix.** The moment keeps its monotonic reading, and its age is the longer by either clock. The stamp on disk is written again after a step, and one from the future counts as none.

**The test.** `TestAStampFromTheFutureCountsAsNone`. A test cannot step its own clock, so the running mirror's case was checked with the tester's script.
