# The HTTP API could call a saved update refused

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading. For an update whose name has moved on, a mirror reads the versions between. Its client refuses that read while other callers' histories hold 256 MiB, which the mirror's 256 places can just reach with the largest records.
The mirror passed that on as 422, "refused by the operators", and fined the caller. With four liars' mirrors saying the same, the JavaScript client would report that nothing was written.

**The cause.** A read's refusal was taken for the write's.

**The fix.** Any lasting refusal of that read is 504, an unknown outcome. That costs nothing.

**The test.** `TestAFailureToRecallAnOutcomeIsNoRefusalOfTheWrite`. It provokes another lasting refusal of the same read. No mob has been run to fill the 256 MiB.

**Tried against it.** First by its author, who read every other way to a 422. Each is a seat's word, or a fault of the record itself.

A second reader posted 49 saved records of a name with 271 versions to a real mirror, releases and new claims among them. Each was called saved or, if over 256 versions old, unknown. With five operators paused, two posts got 503 and 504. None got 422.
