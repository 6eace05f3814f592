# An operator that was waiting to vote kept the old keys for its peers after a rescue

**Found by** [the seventh attack on safety](../attacks-on-the-fixes.md#the-seventh-on-safety-and-progress), in the simulator.

**How it showed.** An operator had restarted into a shard that was stuck, and took no part in the rescue. It heard of the rescue, but went on linking to the retired keys and to none of the newcomers.
In 8 of 79 random rescues among 7 seats, such an operator was still recovering after 60 s.

**The cause.** An operator that waits to be let into an epoch takes that epoch's keys for its peers. Only the end of a term, or a leap, took that back, and it had neither.

**The fix.** Whenever the roster advances, an operator that has no term goes back to the newest. If its epoch is still worth waiting for, it takes that epoch's keys again in the same turn.

**The test.** `TestAnOperatorThatWaitsToVoteTakesARescuesKeysForItsPeers` in the simulator.

**The cost.** Nothing.
