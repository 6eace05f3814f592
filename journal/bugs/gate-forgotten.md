# A restart could forget the gate

**It is fixed.** No release had it.

**How it showed.** By reading, and then on the fold alone. The gate was written into a checkpoint's state only once some report had had a clock, so that states of protocol 3 keep their encoding. But an operator that knows of a newer roster [reports no clock](stalled-change.md). A shard that first runs after its founding roster has been changed can therefore end checkpoints with no gate in them.
An operator that restarted from one found the gate open, with nothing waiting and nothing owed. It would have shown claims before the bell, and its fold would have differed from its peers'.

**The cure.** The state also has its later part whenever the gate is not open, or a lane owes anything. Neither happens under a roster of protocol 3.

**The test.** `TestARestartFindsTheGateAlthoughNoReportHasHadAClock`.
