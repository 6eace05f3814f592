# `--from 0` switched the check of the version off

**Found by** a tester of the clients, on real processes.

**How it showed.** `ark release --from 0` released a name at version 4. A script may give 0 for a version that it has failed to read. And `--from 99` at version 3 exited with 0, if there was nothing to change.

**The cause.** 0 stood for "not given", and a change that changes nothing was not checked.

**The fix.** `--from 0` exits with 2, and a version that the name has yet to reach with 3.

**The test.** `TestAChangeFromAVersionThatTheNameHasNeverHadFails` in internal/cli.

**The cost.** A script that gave 0 on purpose must leave the flag out.
