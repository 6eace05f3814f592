# A key that returns from a spare machine within a minute answers readers in its old epoch

**Found by** a model that read the documents.

**How it showed.** By reading, and then in the simulator. The first machine counts among the four faults until a peer shows it the new epoch. See [key-returns](key-returns.md).

**The cause.** Its grant lasted a minute, and a spare can rejoin sooner.

**The cure.** The log fences a restart. A pulse says whether its sender may have signed the end of its epoch. An operator that restarts with a grant signs no statement until eight peers have pulsed that they are live in the same epoch and have not signed its end, and it must not have signed that itself. A spare speaks only after nine have ended the epoch, and any two nines share an honest operator. The wait is one round of pulses, and a fresh read needs those eight in any case. The minute is gone, so a process that was down for an hour ends no epoch.

**A wrong guess.** This page once rejected a wait for eight peers, since four liars and four honest laggards are eight. But the absent seat is not among the nine who ended the epoch, so at most three honest peers have not signed its end. `spec/epochs` holds with a liar and any number of returning keys, and finds a stale read in each weaker form: with no wait, counting peers that have signed the end, counting peers in earlier epochs, and forgetting the operator's own signature. A key that runs twice at once, and a cloned memory, stay outside the promise.

**What was tried.** With [an earlier patch](../../experiments/recovery/spare-waits.patch), an operator that has no log waits out that minute before it asks to rejoin. The marked test passes, once its script waits a minute too. But in 49 seeds the slowest recovery took 65 s, where the slowest of 2,000 took 24.5 s without it, and a step of progress is allowed 60 s. So it spends one of the four faults for a minute at every lost disk, to save one for seconds in a rare case. Nor does it cover a spare that is a clone of the machine, which would take the same wait at every boot.

**The tests.** `TestAKeyThatReturnsFromASpareAnswersNoReaderInItsOldLife`, `TestAttackByHeartbeatsOfAnEndedEpochToAKeyThatReturns` and `TestAProcessThatWasDownForLongNeedsNoRejoin`, in the simulator.
