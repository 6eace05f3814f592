# Other operators treat a revoked relay as its seat's own until its warrant expires

**It is open.**

**Found by** a model that read the documents.

**How it shows.** A seat lists a stolen key under `revoked_relays`. Another operator still lets that key in where a stranger is turned away, and counts it within the budget that the seat's sound mirrors share. By default a warrant lasts 90 days.

**The cause.** The list is [one operator's setting](../../internal/server/operator/mirrors.go), and is sent to nobody.

**What might fix it.** Each operator could send its peers a bounded list of its revoked keys whenever it connects, and they would close those sessions. That takes a new message. It has not been tried.

**The test.** `TestARevokedRelayIsAStrangerAtOtherSeatsToo`.
