# Four liars could halt all claims with one repeated message

**Found by** the review of d98578b, in its part on progress.

**How it showed.** Liars completed a checkpoint's certificate for themselves alone, offered it to an operator that was needed, and served none of its pages. The operator left its term each time, so nothing more was certified.

**The cause.** An operator gave up its term and its state before it fetched the pages, and would try the same checkpoint again at once.

**The fix.** It fetches the pages first, and takes part as before until it has them. If they do not come, it [fetches only what five peers have](one-bait-after-another.md) for `ResumeAfter`, so that the one before gets a turn. That made two earlier cures needless, and they are gone: going back to the old state, and passing the certificate on.

**The tests.** `TestAnOperatorKeepsItsSessionUntilItHasThePages`, and the three tests `TestAttackByBaiting…`, in the simulator, with mutations.

**The cost.** An operator that is far behind can still be kept waiting for 10 to 20 s by each checkpoint that liars hold back.

**Tried against it.** Together with the ending of epochs, the bait [kept an operator out of every epoch](baited-out-of-every-epoch.md), and that is fixed. In 186 random runs with frequent isolations and true snapshots as bait, nothing gave.
