# Other operators treated a revoked relay as its seat's own until its warrant expired

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** A seat lists a stolen key under `revoked_relays`. Another operator still lets that key in where a stranger is turned away, and counts it within the budget that the seat's sound mirrors share. By default a warrant lasts 90 days.

**The cause.** The list was one operator's setting, and was sent to nobody.

**The fix.** An operator [sends its list](../../internal/server/operator/revoked.go) whenever it connects to a peer, which closes those mirrors' sessions and serves them as strangers. The list is a new last field of GetStatus, so an older release ignores it. A liar can revoke only its own seat's mirrors.
A revoked relay also used its seat's pool of buffers at its own operator, and has lost that too.

**The cost.** Peers are told the last 256 keys of a list. They forget one when they restart or are sent another, so the only key of a list that is emptied stays revoked there until then.

**The test.** `TestARevokedRelayIsAStrangerAtOtherSeatsToo`.
