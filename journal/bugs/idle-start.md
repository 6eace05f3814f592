# A start that wrote nothing excused a frame that went blank

**How it showed.** A reader who attacked [the fix for a blank last frame](past-the-keep.md) found it, in a test. An operator synced three frames, was started and stopped without writing another, and then a sector of the third went blank.
The next start took that frame for a torn one, and the operator went on with a memory that lacked what it had said. An operator can wait long for its peers before it writes anything.
The same followed a move, a start beside a new keep, and a start that was cut off between the stamp and the note.

**The cause.** Each start replaced the keep's note with one that knew nothing of the log, and only the next frame put that right.

**The fix.** A start, a halt and a move in sync the log's last segment, and note its end. So the note is still never ahead of the disk. A note of an earlier run counts too, if it is of the very same file.
A rescue begins the log afresh, and the note of the old log would accuse the new one after a power cut, so that note is durably cleared before the new log's first file is made.

**The tests.** `TestAStepThatWritesNoFrameDoesNotExcuseABlankOne`, whose four cases all fail without the fix. `TestALogThatIsBegunAfreshIsNotHeldToTheOneBefore` and `TestADirectoryMayBeMovedAndItsKeepStay` guard against false alarms.
No test shows the two syncs, since these tests run on real files and cannot cut the power.

**The cost.** One more sync at each start, and one whenever a log is begun afresh. No format changes.

**Tried against it.** Its author found the other three cases. A tester then killed `ark rescue apply` at each of its calls on files, and found that the first form of this fix [raised a false alarm](apply-crash-called-restore.md).

**What is left.** The start that is cut off is recognised only on a file system that shows when a file was created.
