# The HTTP API could call a saved update refused

**How it showed.** By reading. For an update whose name has moved on, a mirror reads the versions between. Its client refuses that read while other callers' histories hold 256 MiB, which the mirror's 256 places can just reach with the largest records.
The mirror passed that on as 422, "refused by the operators", and fined the caller. With four liars' mirrors saying the same, the JavaScript client would report that nothing was written.

**The cause.** A read's refusal was taken for the write's.

**The fix.** Any lasting refusal of that read is 504, an unknown outcome. That costs nothing.

**The test.** `TestAFailureToRecallAnOutcomeIsNoRefusalOfTheWrite`. It provokes another lasting refusal of the same read. No mob has been run to fill the 256 MiB.

**Tried against it.** Only by its author, who read every other way to a 422. Each is a seat's word, or a fault of the record itself.
