# Shortening the wait to rejoin made it longer

**How it showed.** A tester of the core suspected it, and the simulator showed it. A seat had used up its turns to rejoin, and `rejoin_checkpoints` was then lowered from 30 to 1. After its next restart on an idle shard, it was still out a minute later.

**The cause.** The wait is counted in checkpoints, so those are not slowed for `rejoin_checkpoints` after an epoch begins. But the seat had run up its wait under the old rule, and the shard came to rest by the new one.

**The fix.** A shard does not rest while any seat would have to wait. Under rules that have not changed, that adds nothing.

**The cost.** An idle shard makes checkpoints at its usual pace for longer after such a change. The seat still waits for up to twice what the old rule demanded.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so there is no wait to shorten. `TestASeatRejoinsAgainAndAgainAtRest` in the simulator demands six quick returns on an idle shard.
