# Backups from before the first start of this build could fork the registry

**Found by** a tester of the operator's tools, on real processes, four times in four.

**How it showed.** Five operators took a `tar` of their data directory just before the upgrade from d98578b, or just after `init`. They later put it on new machines, and started beside four that had missed a claim.
A fresh lookup said that the name had never been claimed, and a second claim of it was saved. The runbook forbids such a restore, but it also says that one is recognised.

**The cause.** On a new machine the only sign of a copy is that the stamp was born at another time than it says. A directory of d98578b has no stamp, and `init` left the birth out on purpose, so that a prepared directory could be copied.
But nothing in a copy shows whether the key has run since it was made.

**The fix.** `init` stamps the birth, as a start does. A directory with no stamp is a copy if the last file of its log was created after it was last written. So one that was moved under d98578b, and has run since, is not accused.
The first cure looked at the file of the checkpoint, and another tester showed that a directory which d98578b had only prepared has none.
The same sign now shows a log that `rsync` has put over a newer one after the keep was lost, which the tester had found by reading.

**The tests.** `TestACopyOfAPreparedDirectoryIsLostMemoryUnlessItWasMovedOut`, `TestALogThatIsCopiedOverTheLastIsRecognisedWithoutTheGuard` and `TestABackupFromBeforeTheUpgradeIsRecognisedOnANewMachine` in custody.

**The cost.** A prepared directory has to be moved with `ark operator move`. If the clock was set back in an operator's last seconds before the upgrade, a crash or the loss of its keep, it may count as restored. A tester showed that the first cure did so even beside a sound keep: `TestAClockThatIsSetBackAccusesNoLogThatTheGuardKnows`.
Five parties that copy their directories as a step of the upgrade need a rescue, and `ark operator check` tells each beforehand.

**Tried against it.** The mending for the clock had turned the sign off once the keep had seen any start. A third tester started five new machines empty, unpacked the backups over that, and forked the registry four times in four.
The sign is now off only if the log ends just where the keep has noted: `TestABackupFromBeforeTheUpgradeIsRecognisedAfterAnEmptyStart`.
After two empty starts, a backup that was written into the first one's file still passed for a log that had been moved in. The keep now decides that too: `TestABackupThatIsWrittenIntoTheLogOfAnEarlierStartIsRecognised`.
Two more ways to write a backup into that file [needed its contents](another-log-in-place.md).

**What no sign shows.** A directory of d98578b that a plain `cp` has put where this build has left no log, since that gives each file a new time of writing too. That is [a rollback that nobody can see](five-snapshots.md).
