# Each write took time in proportion to its name's certificates in the home

**It is fixed** for a registry that has never been rescued. 691265f4 did not have it.

**Found by** a tester, a model.

**How it showed.** With 500,000 certificates of its name, a dynamic update took 484 ms in place of 99.

**The cause.** [The guard against taking a left-out version](updates-buries-a-write-behind-a-gap.md) listed them before it asked whether there had been a rescue, and after one it did so twice.

**The fix.** A dynamic update or an `ark add` has just read its name, and so has heard of any rescue, so it is checked once, and only if there has been one.

**The cost.** After a rescue each write still lists its name's certificates once. So do the other writes at any time, since they may have waited across a rescue.

**Since then** [another guard](next-write-takes-a-lost-version.md) has replaced that one. It too reads no certificate unless there has been a rescue: `TestAWriteLooksForLostOnesOnlyIfThereHasBeenARescue` in internal/cli/own.
