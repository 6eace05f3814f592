# A server rebuilt its tree of names once for each damaged page

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With an image and 8 KiB of pages spoilt, an operator built its tree 47 times in a minute, and stayed behind, while it said that it was ready.

**The cause.** Each rebuild stopped at the first damaged page, and noted no other.

**The fix.** A rebuild that meets a damaged page checks all the rest, and the next begins once those are mended. An operator whose loop has stood for 5 s says that it hears from no peer, and so is neither ready nor counted as live.

**The test.** `TestARebuildFindsAllTheDamagedPagesAtOnce` and `TestAnOperatorWhoseLoopStandsSaysThatItHearsFromNoPeer`.
