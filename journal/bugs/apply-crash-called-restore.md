# A crash in `ark rescue apply` was taken for a restore

**How it showed.** A tester of [the fix before](idle-start.md) stopped `apply` at each of its 93 calls on files. After 6 of them the directory was said to have been put back from a copy. Nothing was lost, and a second `apply` succeeded.

**The cause.** That fix notes the old log's end under the new run. A rescue then begins the log afresh, and until its first sync the note was ahead of it.

**The fix.** The note is durably cleared before the first file of a new log is made. That takes the place of syncing each run's first note.

**The test.** `TestALogThatIsBegunAfreshAndCutOffIsNotTakenForARestore`.

**The cost.** The directory is listed whenever a file of the log is opened.
