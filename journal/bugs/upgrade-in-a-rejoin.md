# An operator that is upgraded from 95d457b7 as it rejoins may need a vouch

**It is open.**

**Found by** a tester, a model.

**How it showed.** Four operators were paused between their grant and their first vote, and upgraded. With only nine started, three asked for a vouch. [The run](../check-of-late-fixes.md#an-upgrade-in-the-middle-of-a-rejoin) has the details. Upgrades from 344c211f are not affected.

**The cause.** That release names a boot differently, so its request looks like a spare machine's.

**Why it is open.** To accept the old name would let two containers of one host [vote in each other's lives](old-vouch-in-a-spares-life.md).

**The test.** `TestAnOperatorThatIsUpgradedAsItRejoinsNeedsNobody` in the simulator is expected to fail.
