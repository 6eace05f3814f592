# While one operator was down, liars could fill every other's disk and memory

**Found by** the review of d98578b, in its part on progress.

**How it showed.** Liars helped with everything but checkpoints. Each honest operator's write-ahead log then grew by 4 MB a second for each liar, without end.

**The cause.** Nothing lapses or is trimmed while no checkpoint is certified, and nothing stopped the log.

**The fix.** Once the log has been unable to end a checkpoint for 10 s, operators prepare no more blocks until one is certified. The limit on undecided reports then stops receipts.

**The tests.** `TestAttackByJunkWhileNoCheckpointIsCertified` in the simulator.

**The cost.** Writes stop some seconds after checkpoints do, which takes five faults.

**Tried against it.** A second reader had the liar release one checkpoint every 9 s, just often enough to keep the log from being held, while it sent junk at about a tenth of its lane's rate. In 200 s an honest disk rose to 6 MB, and then stayed between 4 and 5. In 91 random runs, no checkpoint was certified for 15 to 25 s before the storm, about half of them with a blackout after that. All recovered.
