# A revoked relay logged nothing, and went on offering to take writes

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A mirror under `revoked_relays` looked as healthy as before.

**The cause.** Its operator answers its pings as any stranger's, and hangs up only when a write is passed on.

**The fix.** The relay asks for its operator's list of mirrors when it connects. If it is not there, it logs a warning, refuses writes as not ready, and tries again after 5 s. `/readyz` and `/freshz` stay true, since they speak of lookups, which it still serves.

**The cost.** One more request for each connection to its operator.

**The test.** `TestARevokedRelayIsAStranger`.
