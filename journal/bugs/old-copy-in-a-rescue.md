# A ledger from before an earlier rescue made a plan give up a saved claim

**Found by** a tester of the operator's tools, on real processes, from a lead that an earlier one had left.

**How it showed.** With `--despite-newer-checkpoint`, a copy from before an earlier rescue offered the records which that rescue had given up. One tied with a claim that had been saved since, and both were given up. Another came back.

**The cause.** The plan took the pages of every copy, though it takes no frame from before the last rescue.

**The fix.** It passes over a copy whose checkpoint is from before the last restart. A copy whose checkpoint cannot be read shows no age, so the runbook says to leave old ones out.

**The test.** `TestACopyFromBeforeAnEarlierRescueOffersNothingThatItGaveUp` in rescue.

**Tried against it.** The first cure took the shard's number from the copy, so a liar's could crash the plan: `TestACopyThatNamesNoShardOfTheRegistryStopsNoPlan`.

**The cost.** Nothing.

**Later,** each restart got a stamp in its pages, so that a copy with no readable checkpoint shows which rescue it follows: see [frozen slots](../frozen-slots.md).
