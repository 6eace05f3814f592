# A Go client that had forgotten an unsettled claim took its retry for a new claim

**It is fixed.**

**Found by** a tester, a model, by reading. It was not shown on real processes.

**How it would show.** A claim ends with no outcome, is saved, and the name is released. The retry then takes the name back.

**The cause.** A `Client` keeps the records of 65,536 unsettled claims, and one for each name. It dropped any other without a trace.

**The fix.** Those go into a Bloom filter. A claim that is in it counts as a repetition, and takes no released name.

**The cost.** 2 MiB, once a claim has been dropped. The filter is never cleared, so that `Client` needs `SignAndSave` after the release to make the same claim anew.

**The test.** `TestAnUnsettledClaimWithNoRoomIsNotTakenForANewOne` in client/internal/write.
