# After `move in` on a restored disk, `init` accepted a key that had run

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The data directory and the keep were put back from a backup made just after `init`, with no reboot. After `move in`, and with the directory deleted, `init` succeeded. At the start the peers showed that they had begun, and the operator rejoined, so no second vote was seen.

**The causes.** Only the note in memory showed that the key had run, and only by its trust in the log, which a move or an unproven start takes away. And a move of a directory with no usable log replaced the notes of the true log, as it did in [two](move-back-loses-the-log.md) other [bugs](second-move-in-loses-the-log.md).

**The fix.** The note has one more byte, which says that the key has run and is never cleared. A shorter note is still read. A move of a directory with no usable log leaves the notes alone, so the rules that worked them out again are deleted. `move out` also stores its doubt before anything else, since one that failed half way left the log trusted.

**The tests.** `TestTheMemoryKnowsThatAKeyHasRunAfterAMoveIn`, `TestAMoveOutThatFailsLeavesNothingToSpeakForTheLog` and `TestANoteOfTheLastReleaseStillSpeaksForTheLog`.
