# After an interrupted `init`, both `init` and `run` refused the directory

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A kill or a full disk left some files, and each command named the other.

**The cause.** `init` refused any file, and `run` wanted a log.

**The fix.** A directory whose preparation was interrupted has the verdict `Unfinished`. `init` goes on with it, and `run` says so. The log is written last. A directory whose `init` has finished is still refused, since to declare it again would vouch for a snapshot.

**The test.** `verdicts.txtar` in cmd/ark.
