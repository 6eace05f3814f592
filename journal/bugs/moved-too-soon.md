# A change of address halted the registry with nine honest operators up

**Found by** a tester of the core, on real processes: first by chance among random faults, and then in two scripted runs of two.

**How it showed.** Four operators were down. A fifth changed its address by the runbook, and moved as soon as `ark roster submit` had said "Saved". The other eight dialled its old address for ever, though all knew the new roster, and no claim was saved until a tenth operator started.

**The cause.** An operator took its peers' addresses from the roster of its epoch. That epoch could not end without the one that had moved.

**The fix.** If a seat has the same key and another address in the newest roster, its peers try the new address and then the old, for their links and to catch up. Mirrors, relays, audits and clients have no epoch, and already went by the newest roster.

**The test.** `TestAnOperatorThatChangesItsAddressIsReachedBeforeTheOldEpochHasEnded`, before the move and after it. The tester's script now passes too.

**The cost.** Until that epoch ends, a connection to an operator that has yet to move may take 5 s longer, if its new address drops packets.

**What is left.** Once the epoch has ended, nobody dials the old address. So an operator that has changed the roster and not yet moved counts as a fault, as the runbook now says.
