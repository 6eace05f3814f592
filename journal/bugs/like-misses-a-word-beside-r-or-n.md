# `--like solar` missed solarnews

**Found by** a tester, a model, at 344c211f.

**How it showed.** It also missed `supernova` for `nova`, and `star-news` for `starnews`.

**The cause.** `rn` was turned into `m` across the word's edge, and in the same pass that dropped hyphens.

**The fix.** Hyphens go first, and labels are compared both with the pairs joined and without. To split `m` into `rn` instead would make `net` match `metal`.

**The cost.** Up to four comparisons, for a label and a word that both have such a pair.

**The test.** `TestANameIsLikeAWord`.
