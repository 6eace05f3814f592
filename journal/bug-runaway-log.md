# While one operator was down, liars could fill every other's disk and memory

**How it showed.** Liars helped with everything but checkpoints. Each honest operator's write-ahead log then grew by 4 MB a second for each liar, without end.

**The cause.** Nothing lapses or is trimmed while no checkpoint is certified, and nothing stopped the log.

**The fix.** Once the log has been unable to end a checkpoint for 10 s, operators prepare no more blocks until one is certified. The limit on undecided reports then stops receipts.

**The tests.** `TestAttackByJunkWhileNoCheckpointIsCertified` in the simulator.

**The cost.** Writes stop some seconds after checkpoints do, which takes five faults.
