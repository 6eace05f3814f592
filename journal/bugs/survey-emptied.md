# One damaged frame emptied a survey

**Found by** the review of d98578b, in its part on storage and rescues, as a lead.

**How it showed.** `ark rescue halt` took nothing from a write-ahead log with one bad byte, so a saved write that only that log held was lost, unlisted.

**The cause.** The survey read the log as an operator does, which must have all of it or none.

**The fix.** `wal.Salvage` returns every frame that passes its own checksums. It also reads the logs that have been set aside, since a service manager will often have started the operator once more.
Frames from before the last rescue are left out. The survey still says that it has no complete log.

**Tests.** `TestADamagedFrameCostsASurveyOnlyThatFrame` and `TestASurveyLeavesOutWhatAnEarlierRescueSettled`.

**The cost.** An old log that nobody has deleted may hold an update that was never certified. The plan then carries it over as one that may have been saved. Its owner did sign and submit it.

**Tried against it.** The damage is to a frame's length, so the later frames must be found without it. A payload cannot pass for a frame, because of the stamp that begins each sector.
