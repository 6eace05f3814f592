# Operators that could reach no peer counted as live and ready

**It is fixed.** A tester, a model, found it.

**How it showed.** Four operators restarted with a broken resolver. They sent no vote, yet `/readyz` gave 200 and `ark status` said "13 of 13 live". A change of a fifth seat was let through, and stopped the registry.

**The cause.** An operator speaks only on the connections that it has dialled, and [both guards](cut-off-operators-count-as-live.md) looked only at whom it hears.

**The fix.** An operator that reaches no quorum lists as `present` only the peers that it reaches. It does not reach one that it has failed to dial since its start or for five seconds, or that owes the answer to a probe for as long. The probe, the command, the metric and the guard on a change all read that.

**The test.** `TestAnOperatorDoesNotCountPeersThatItHearsAndCannotReach`, in internal/server/operator.
