# `ark submit` said that nothing was sent, and the next command sent it

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The sync of a directory in the home failed during the submission of a release. The next `ark add` released the name.

**The cause.** The pending record was in place before the sync failed, and `Turn.Send` left it there.

**The fix.** Every write that is refused, or cannot be stored, removes its record. If the removal fails or cannot be synced, the outcome is unknown, and the command exits with 7.

**The test.** cmd/ark/testdata/unsynced.txtar, which needs strace.
