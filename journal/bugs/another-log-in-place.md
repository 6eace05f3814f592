# A backup that was copied into the log of an empty start could fork the registry

**Found by** a tester of the fixes, on real processes, in two runs of two for each of two ways. It was left over from [unstamped-backups](unstamped-backups.md).

**How it showed.** Five operators had backups from d98578b. They started empty on new machines, stopped, and copied the backups into their data directories: with a plain `cp -r`, or with `cp -a` after two starts and the loss of the keep.
Beside four that had missed a claim, a fresh lookup said that the name had never been claimed, and a second claim was saved. The runbook forbids such a restore, but it also says that one is recognised.

**The cause.** Such a backup has no stamp, so the empty start's stayed. `cp` wrote the old log into the new one's file, which kept its birth and grew, just as if the operator had gone on voting. Every sign went by sizes and times.

**The fix.** When a file of the log has its first frame, the operator notes the hash of that frame and the file's birth, in the new file `opening` of the data directory. If that very file later begins with another sound frame, the log counts as restored. That needs no keep.

**The tests.** `TestAnotherLogInTheSameFileIsRecognised` and `TestAnotherLogInTheSameFileCanBeExcused` in custody. The tester's script now forks in neither way.

**The cost.** One more small file is written durably for each new file of the log, and once after each start. A vote waits for that, and we have not measured for how long.

**What is left.** A backup whose log has never been trimmed, and itself began with an empty start, may have the same first frame. The sign also needs a file system that shows when files were created.
