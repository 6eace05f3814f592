# A laggard that left a rival roster lost its memory to a pulse in its queue

**Found by** a tester of the fix for [misled-laggards](misled-laggards.md), on real processes.

**How it showed.** Four laggards heard the true change together. One of them went over to it, and 13 ms later gave up its memory. It also passed on a header that no longer verified, so its peers hung up on it. Beside silent liars the shard stood still.

**The cause.** A server verifies a message beside the core. A pulse had been verified under the rival, and was received after the core had dropped all that it held of that. The simulator does both in one step.

**The fix.** Once a roster has given way to a rival, the core checks a message's headers again as it receives it. Checkpoints and evidence were judged again already.

**The test.** `TestAHeartbeatThatWasVerifiedUnderARivalCostsALaggardNothing` in the simulator.

**The cost.** Such an operator takes one more hash for each header, until it is restarted.
