# The test of the steady reader failed now and then, and its eased form missed a regression

**It is fixed.** It was a fault of the tests. A tester, a model, traced it.

**How it showed.** It failed in 7 runs of 60. Once eased, it passed a client that told no server of the checkpoints that it had from another.

**The cause.** A reader races its mirror against two operators once a second. If that is its first ask after a new checkpoint, all three must send it. Whether they met depended on how long the harness took to start, since it ran each founder before the next one's port was open.

**The fix.** The harness opens every port first. The test allows the copies of one race, and forbids an operator to send a checkpoint that any server has sent at an earlier instant.

**The test.** `TestASteadyReaderIsSentEachCheckpointAndEachHashOnce` caught that regression in 3 runs of 3, and passed 80 of 80 without it.
