# A key that returns from a spare machine within a minute answers readers in its old epoch

**It is open.**

**Found by** a model that read the documents.

**How it showed.** By reading, and then in the simulator. The first machine counts among the four faults until a peer shows it the new epoch. See [key-returns](key-returns.md).

**The cause.** Its grant lasts a minute, and a spare can rejoin sooner.

**Why it is open.** Three cures were weighed, and none was built. To wait for eight peers after each restart does not help, since four liars and four honest laggards are eight. To do without grants makes every restart end an epoch. To have every start without a grant wait out that minute would close the gap, but keeps each booted or wiped operator away for a minute longer.

**The test.** `TestAKeyThatReturnsWithinAMinuteAnswersNoReaderInItsOldEpoch` is marked.
