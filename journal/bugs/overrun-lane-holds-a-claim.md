# Liars who kept their lane over its meter could stop four honest seats from bundling a claim

**It is fixed.** It came with the cure of [liars-pass-their-lanes](liars-pass-their-lanes.md). No release had it.

**Found by** a tester, a model, in the simulator. A claim had no outcome after 25 s.

**The cause.** The meter held a lane's bundles in its queue, and copies alone could keep it up. A desk relied on such a bundle until it had given its own receipt.

**The fix.** A bundle that comes while its lane is over the meter is dropped, as for a full queue. One that has been queued never waits for the meter. That costs nothing more.

**The test.** `TestAttackByKeepingALaneOverItsMeter` in the simulator.
