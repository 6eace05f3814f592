# A command that ran as root could replace a directory that another had locked

**Found by** a tester of the fix for [root-locks-owner-out](root-locks-owner-out.md), which had brought it in.

**How it showed.** Two commands ran as root in a user's home, and made one name's directory at once. One was held up just before its rename. Both then had their editors open, although they should take turns.

**The cause.** Root makes a directory under another name, gives it away, and renames it. A rename replaces an empty directory, and the other command's lock was on the one that had gone.

**The fix.** The rename refuses to replace anything.

**The test.** `TestCommandsThatMakeOneDirectoryAtOnceAllGetTheSame`, which failed within six rounds in each of three runs without the fix.

**The cost.** None.

**Without such a rename,** as on NFS or outside Linux, an empty directory can still be replaced. That no longer harms a lock. A name's lock has since become a byte of a file in the directory `locks`, and no rename replaces a directory that has a file in it: see `TestNoRenameReplacesADirectoryThatHoldsALock` in internal/store/namefiles.
