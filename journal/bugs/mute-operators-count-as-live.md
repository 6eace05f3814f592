# Operators that could reach no peer counted as live and ready

**It is fixed.** A tester, a model, found it.

**How it showed.** Four operators restarted with a broken resolver. They sent no vote, yet `/readyz` gave 200 and `ark status` said "13 of 13 live". A change of a fifth seat was let through, and stopped the registry.

**The cause.** An operator speaks only on the connections that it has dialled, and [both guards](cut-off-operators-count-as-live.md) looked only at whom it hears.

**The fix.** Its status leaves a peer out of `present` while the connection for its votes is down, or its probe is overdue. The probe, the command, the metric and the guard on a change all read that.

**The test.** `TestAnOperatorDoesNotCountPeersThatItHearsAndCannotReach`, in internal/server/operator.
