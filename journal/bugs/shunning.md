# Four liars within their lanes made claims slower without bound

**Found by** the review of d98578b, in its part on progress.

**How it showed.** Liars showed their bundles to only five operators. A claim took 26 s after 14 s of that, and 84 s after 43 s.

**The cause.** The other four asked one more holder after each pause, even while the first was delivering, so each bundle came up to five times. They could await too few copies at once. And a large bundle with one item due counted as one item.

**The fix.** A holder is given as much longer as its earlier copies took to send. `Owed` is 32 in place of 16. A due bundle counts by its cost.

**The tests.** `TestAttackByShunningWithSmallBundles`, `…WithFullBundles`, `…WithWideLanes` and `TestAttackBySavingUpLanesAgainAndAgain` in the simulator.

**The cost.** Receipts stop sooner when large bundles are due.

**Tried against it.** A second reader ran three variations in the simulator, each for 45 s: bundles of eight items, and small or full bundles that were each shown to another five operators. The slowest claim took 2.3 s, and the times did not grow. The core's code was not read.

**What is left.** Liars can still make a claim take some seconds in this way. The tests allow 8.
