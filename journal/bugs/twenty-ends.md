# A liar that kept asking to rejoin ended an epoch every 60 checkpoints, for ever

**Found by** a model that read the documents. `TestAttackByAskingToRejoinForMinutes` had been eased from 7 ends to 20. In its earlier form it fails, with 18.

**The cause.** A seat's wait doubles only once. It used to double up to 600 checkpoints, but an honest operator that was [killed as it rejoined](killed-rejoin-starts-again.md) then waited for over a minute.

**A cure that passes the test is not kept.** Operators [kept their `done` back](../../experiments/progress/twenty-ends.patch) for a wait that went on doubling, which needs no change of the fold. But nothing tells such a liar from an honest machine that boots again and again, which would wait for up to 600 checkpoints.

**The fix.** A rejoin now ends only one seat's [life](../lives.md), and no epoch.

**The test.** `TestAttackByAskingToRejoinForMinutes` in the simulator allows no end at all.
