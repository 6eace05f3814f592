# A liar that keeps asking to rejoin ends an epoch every 60 checkpoints, for ever

**It is open.** It costs only time.

**Found by** a model that read the documents. `TestAttackByAskingToRejoinForMinutes` had been eased from 7 ends to 20. In its earlier form it fails, with 18.

**The cause.** A seat's wait doubles only once. It used to double up to 600 checkpoints, but an honest operator that was [killed as it rejoined](killed-rejoin-starts-again.md) then waited for over a minute.

**What to try next.** Cure that bug, and let the wait double again. That changes when the fold calls a rejoin due, so it needs a point in the log from which it holds.

**The test.** `TestALiarEndsAtMostSevenEpochsInThreeMinutes` in the simulator is the earlier form, and is expected to fail.
