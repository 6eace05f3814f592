# Four old directories that the machine could have recognised, and did not

**Found by** [a reader who attacked storage and rescues](../attacks-on-the-fixes.md#on-storage-and-rescues).

An attack on [the keep](five-old-disks.md) found these. In each an operator took an old directory for its memory, or vouched for one, so that only its peers could have told. Each test fails without its fix.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A lost machine's disk was attached again after the operator had rejoined on a new one | The new keep counted starts from 1, and the old disk had seen more | A start's number is at least the time | `TestAnOldDiskIsRecognisedBesideAKeepThatWasMadeSince` |
| A sector of the log's last frame went blank after it had been synced, and the frame was dropped as torn | The keep's note was compared with the size of the file | It is compared with what the log would keep | `TestALastFrameThatWasSyncedAndHasGoneBlankIsLostMemory` |
| A snapshot from just before `ark rescue halt` would run on after its survey had been given | It had the whole log, and the keep knew nothing of the halt | A halt counts as a start, if the directory has a current log | `TestASnapshotFromBeforeAHaltIsAnOldOne` |
| A place that an operator had been moved out of gave a survey, which said that the key had halted and remembered | Only `run` and `apply` looked for a move | `halt` refuses too | `TestAPlaceThatAnOperatorHasLeftGivesNoSurvey` |

**The cost.** A start reads the log's last segment once more. No format changes.

**Tried against it.** The 3,000 random lives, of which one had got past the keep, were run again, and none did. `TestAStepThatFailsAtAnyWriteCostsNothingAndExcusesNothing` stops a start and both halves of a move at each of their writes.
`TestHaltingAnEmptyDirectoryByMistakeCostsTheRightOneNothing` shows why a halt with no log does not count.
A second reader got a blank frame excused by [a start that wrote nothing](idle-start.md).

**What is left.** A frame that goes blank in the power cut that also loses the keep's note of it was still taken for torn, until [a later fix](blank-frame-taken-for-torn.md).
