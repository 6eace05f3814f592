# Retired keys could forge the grant by which an operator rejoins

**Found by** the review of d98578b, in its second look at safety.

**How it showed.** An operator endorsed version 2, lost its disk, and was let into a forged epoch. Once it had been shown the changes of roster, it vouched for version 1 under the newest.

**The cause.** A grant was judged once, by the rosters that were known at that moment.

**The fix.** An operator signs no statement on a checkpoint that is [outdated](../../docs/operator-protocol.md#old-rosters), from the moment that it hears of the changes. If the next state that it fetches lacks its nonce, it is unproven again. [It also keeps the changes](five-seated-signers.md) through a lost disk.

**The tests.** `TestAttackByAGrantThatRetiredKeysHaveForged` and `TestADeceivedOperatorRecoversByItself` in the simulator, with mutations.

**The cost.** Nothing beyond that of `five-seated-signers`.
