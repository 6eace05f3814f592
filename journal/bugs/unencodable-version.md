# One URL closed all of a gateway's connections

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** Five requests a second for the history of version 2^53 failed every other caller's lookup.

**The cause.** The API took any 64-bit version, and the codec stops at 2^53−1. A connection that cannot send a message is closed, and the gateway has one client for all of its callers.

**The fix.** The API answers 400, and `Client.Versions` refuses such a version.

**Tests.** `TestAVersionThatCannotBeEncodedBreaksNoConnection`.

**The cost.** None.

**Tried against it.** Every other number and length that a caller can give was followed to the wire, by reading. Seats and shards are checked, records and envelopes are parsed first, and the rest is never sent.

**A second reader** followed the numbers in lookups, updates and claims to the wire again, by reading, and found no other.
