# A clock that was set back, or a new key that started early, made a sound directory count as lost

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** By reading, and then in the tests.

**The cause.** A log that was written before its file's birth counted as a copy unless the keep knew its very end. And the keep noted the progress of only one directory.

**The fix.** The keep's note also speaks for a log that is one frame longer, which is all that a crash can leave. When a new key first starts on its prepared directory, the keep saves the other's progress in the file `paused`, and judges that directory by it. Earlier builds ignore the file.

**The test.** `TestAClockThatIsSetBackBeforeACrashAccusesNoLog` and `TestTwoKeysOfAHandoverMayTakeTurnsOnOneGuard`. `TestTheTurnOfAnotherKeyExcusesNoRestore` attacks the second fix.
