# After a kill during its start, an EPP gateway made a copy that did not open

**Found by** `TestUpgrade`, which failed twice on busy machines. Only the second log was kept.

**How it showed.** `ark epp` was killed as it started, before it had filled `--copy`. Every later start then ended with `pebble: malformed manifest file`, about the copy, until that was moved away. Nothing was lost, since the first store was sound. A loop of starts that were killed at random showed it once in 1,038.

**The cause.** The gateway copies its store with Pebble's `Checkpoint`, which copies as much of the manifest as the open database's writer has written. In Pebble 2.1.7 a database has no such writer until it first adds to its manifest, and the copy then gets 0 bytes. An open nearly always adds to it, since it turns the last log into a table. It does not if a kill has come between that step and the creation of the next log.

**The fix.** The gateway flushes the store before it copies it, which adds to the manifest. The same loop then passed 2,844 starts.

**A wrong guess.** Before there was a log, we suspected [a race in the test's script](../users-check-of-protocol-5.md#testupgrade-under-load). The first test that we wrote passed without the fix, since it left an empty log, and replaying even that adds to the manifest.

**Test.** `TestAStoreIsCopiedAfterAKillDuringItsStart` leaves the store as that kill does.
