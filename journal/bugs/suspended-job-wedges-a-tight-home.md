# Ctrl-Z in a job made its home unreadable, if the disk had no room for a copy of the database

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Another command waited for five seconds. From then on every command failed with "no space left on device", even once the job had been continued.

**The cause.** [The file was marked as abandoned](suspended-bulk-command.md) before anybody knew that a copy would fit, and the mark is for good.

**The fix.** It is marked only if the disk has room for the copy.

**The cost.** With no room, other commands fail after 30 seconds for as long as the job is suspended. Only Linux and macOS are asked for their room, and a disk that fills during the copy must still be freed.

**The test.** `TestAFileIsNotAbandonedIfItsCopyWouldNotFit` in internal/store/namefiles.
