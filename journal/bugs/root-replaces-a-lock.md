# A command that ran as root could replace a directory that another had locked

**Found by** a tester of the fix for [root-locks-owner-out](root-locks-owner-out.md), which had brought it in.

**How it showed.** Two commands ran as root in a user's home, and made one name's directory at once. One was held up just before its rename. Both then had their editors open, although they should take turns.

**The cause.** Root makes a directory under another name, gives it away, and renames it. A rename replaces an empty directory, and the other command's lock was on the one that had gone.

**The fix.** The rename refuses to replace anything.

**The test.** `TestCommandsThatMakeOneDirectoryAtOnceAllGetTheSame`, which failed within six rounds in each of three runs without the fix.

**The cost.** None.

**What is left.** That takes Linux, and a file system that has such a rename, which NFS does not. Elsewhere the name is checked just before the rename, so the race remains for root's first write to a name in another user's home.
