# On a full disk a command forgot another's pending write, which was then made twice

**Found by** a tester of the clients, with a home directory on a file system of 1 MB.

**How it showed.** `ark revert` left its write pending. Another command of that home sent it, could not store the certificate, and removed the pending record all the same.
Run again once there was room, as advised, `ark revert` reverted a second time, and brought back the data that the owner was undoing.

**The cause.** The command forgot the pending record even if it had failed to leave [the note](retry-applied-twice.md) that takes its place. A file can be removed from a full disk.

**The fix.** The record stays pending until the certificate and the note are stored.

**The test.** `TestAWriteStaysPendingIfTheCommandThatFinishesItCannotStoreTheOutcome` in internal/cli.

**The cost.** Every write to that name from that home fails until the fault is mended, where only the first did. The error says what to mend.
