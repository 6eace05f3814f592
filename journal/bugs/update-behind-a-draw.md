# A client's claims for a draw could hold up its updates

**It is fixed.** No release had it.

**How it showed.** Beside four liars who led in turn, the slowest update took 10.4 s in each of two runs with draws, and 2.9 s in a run without.

**A wrong guess** was that the lab's liars dropped the updates which shared a message with claims. Letting those through changed nothing.

**The cause.** If no later write has had an outcome, a client takes the registry to have stalled, and hedges only its newest waiting write. In a rush that was always a claim, which could have no outcome until its window ended. So an update stayed with a lying seat.

**The cure.** A claim for a draw is never that probe. The slowest update then took 6.5 s. That is about the time to pass four liars in a row, but it has not been traced.

**The test.** `TestClaimsThatWaitForADrawDoNotKeepAnUpdateFromBeingHedged`.
