# `ark watch` was silent while a thief took a name's manager

**It is fixed.**

**Found by** a tester, a model, who stole the manager's name and added a host, which DNS then served.

**The cause.** The command promised that silence means no change, but followed only the names that it was given. What DNS serves for a name also depends on the name that it includes, and on the .ark names of its name servers.

**The fix.** After each look the watcher works out those names from the last records, and follows them for as long as one refers to them. A manager is reported from the version in the `$INCLUDE` line, so a theft before the watch began shows too.
To compare the served records at each look would have missed a transfer that changes none, and a change that is undone between two looks.

**What is left.** An NS record names no version. So a name server's name that was never looked up in this home is reported only from the watch's start, and the command says so.

**The test.** `TestWatchReportsTheTheftOfAManagerOrOfANameServer` in internal/cli/read.
