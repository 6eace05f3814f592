# An import overwrote pages that had lost their checkpoint

**Found by** a tester of the operator's tools, and then shown on the real program.

**How it showed.** A directory held a mirror's `ledger-pages` and no `ledger-checkpoint`. `ark genesis import --ledger` on it exited with 0, and the pages were gone. A rescue may need such pages, so that broke P20.

**The cause.** Pages without a checkpoint were taken for what an unfinished import had left.

**The fix.** The command refuses a shard's directory that holds any data, with exit code 2. An import that fails or is interrupted removes its own pages, so it can mostly be repeated in the same place. After 17 of 25 failures on a full disk, a tester had to remove the directory first, as the message says.

**The tests.** `TestAnImportLeavesPagesThatHaveLostTheirCheckpointAlone` and `TestAnImportThatHasFailedCanBeRepeatedInItsDirectory`.

**The cost.** After a kill or a power cut in the middle of an import, a person has to remove its directory. The message says so.
