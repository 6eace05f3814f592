# A newcomer could take every checkpoint for bait

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In seed 8,008,515 of the simulator at 8537b84, with no liar, a newcomer never took part. That seed has a checkpoint every 125 ms. With the usual 500 ms we expect only a lost turn.

**The cause.** It was a fault of [an earlier fix](baited-out-of-every-epoch.md). An operator dropped a snapshot unless the pulses of five peers showed that they had it, and every reply was newer than those pulses.

**The fix.** It keeps the reply that it asked for until it asks again, and takes it up as soon as the pulses show it.

**The test.** `TestAnOperatorResumesFromACheckpointThatIsNewerThanTheHeartbeats` in the simulator, with a mutation.

**The cost.** One snapshot is held in memory for up to 300 ms.
