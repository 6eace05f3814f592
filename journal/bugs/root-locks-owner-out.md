# A gateway that ran as root locked a home's owner out

**How it showed.** A tester of the fixes found it on real processes. `ark dns` ran as root with a user's home, as it does under `sudo -E`, and was the first to store anything about the registry there.
Every command of that user then ended with "permission denied". `ark updates`, `ark zone serve` and `ark mirror` did the same. No answer was wrong.

**The cause.** The registry's directory in a home is private to whoever makes it. [An earlier lock-out](home-roster-goes-back.md) of this kind was cured by doing without a directory, which this one cannot.

**The fix.** A directory that root makes for a command's files is given to the owner of its parent. It gets its owner before its name, so a kill leaves no lock-out either.
The servers make the registry's directory in that way before they make their own within it, which stay root's.

**The tests.** `TestAServerThatRunsAsRootDoesNotLockTheHomesOwnerOut` and `TestAChangeOfRosterThatRootHasStoredDoesNotLockTheHomesOwnerOut` fail without it.
The second is also the test that the earlier lock-out lacked: both of its cases fail at 9c487e4. They need root, and are skipped without.

**The cost.** Whoever owns a directory can list what root's commands make directly within it. Private keys stay readable by root alone. A home that is locked already needs `chown`.
