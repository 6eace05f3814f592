# A client's claims for a draw could hold up its updates

**It is fixed.** No release had it.

**How it showed.** Beside four liars who led in turn, the slowest update took 10.4 s in each of two runs with draws, and 2.9 s in a run without.

**A wrong guess** was that the lab's liars dropped the updates which shared a message with claims. Letting those through changed nothing.

**The cause.** If no later write has had an outcome, a client takes the registry to have stalled, and hedges only its newest waiting write. In a rush that was always a claim, which could have no outcome until its window ended. So an update stayed with a lying seat.

**The cure.** A claim for a draw is never that probe. The slowest update then took 6.5 s. A log of each hedge showed that this has nothing to do with draws. The four liars were neighbours, had served updates well, and all fell silent when they were deposed. A client then waited 2 s for its proven seat, and 0.5, 1 and 2 s for the next three. Once the client timed each seat and left those that dropped writes, the slowest took 3.0 s.

**The test.** `TestClaimsThatWaitForADrawDoNotKeepAnUpdateFromBeingHedged`.
