# A key that returns from a spare machine within a minute answers readers in its old epoch

**It is open.**

**Found by** a model that read the documents.

**How it showed.** By reading, and then in the simulator. The first machine counts among the four faults until a peer shows it the new epoch. See [key-returns](key-returns.md).

**The cause.** Its grant lasts a minute, and a spare can rejoin sooner.

**Why it is open.** To wait for eight peers after each restart does not help, since four liars and four honest laggards are eight. To do without grants makes every restart end an epoch.

**What was tried.** With [a patch](../../experiments/recovery/spare-waits.patch), an operator that has no log waits out that minute before it asks to rejoin. The marked test passes, once its script waits a minute too. But in 49 seeds the slowest recovery took 65 s, where the slowest of 2,000 took 24.5 s without it, and a step of progress is allowed 60 s. So it spends one of the four faults for a minute at every lost disk, to save one for seconds in a rare case. Nor does it cover a spare that is a clone of the machine, which would take the same wait at every boot.

**The test.** `TestAKeyThatReturnsWithinAMinuteAnswersNoReaderInItsOldEpoch` is marked.
