# A backup that was copied over the existing files passed for the original

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After a power cut, both directories were put back with `cp -a BACKUP/. DIRECTORY`. `ark operator vouch` took up to 13 of 13, and a saved version was gone. Now it takes none.

**The cause.** Such a copy keeps each file's birth, and takes the rollback guard's note back too.

**The fix.** A copy finds the file to write into by its name. So the data directory has an empty file that is renamed before each sync of the log, and whose name says how far the log had got. A restore leaves one that is ahead, one that it has created, or none.

| Also considered | Why not |
|---|---|
| A file's change time | `chown`, a relabelling or a hard link changes it too, and five false alarms need a rescue |
| An extended attribute | `rsync -X` puts it back exactly |
| A symbolic link, which `cp` makes anew | `rsync` leaves it alone |
| The same file in the rollback guard | The guard may be copied to another disk, so its births prove nothing |

**The cost.** One rename for each frame, and no further sync. In three alternate runs on a busy machine with ext4, a frame took 1.29, 1.77 and 1.49 ms with it, and 1.15, 1.38 and 1.89 ms without.

**What is left.** A backup that is taken during the very last frame, and misses the mark as it is renamed, is not recognised. Nor is a snapshot. Where births are not known, as on btrfs, nor is `rsync --inplace --delete` of a backup that has its mark, or a backup from an earlier run.

**The test.** `TestABackupOfBothDirectoriesThatIsCopiedOverTheirFilesIsRecognised` in internal/store/custody.
