# A server rebuilt its tree of names once for each damaged page

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With an image and 8 KiB of pages spoilt, an operator built its tree 47 times in a minute, and stayed behind.

**The cause.** Each rebuild stopped at the first damaged page, and noted no other.

**The fix.** A rebuild that meets a damaged page checks all the rest, and the next begins once those are mended.

**The test.** `TestARebuildFindsAllTheDamagedPagesAtOnce`.
