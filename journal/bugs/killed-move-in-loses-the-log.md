# A `move in` that was killed and run again cost the operator its log

**It is fixed.** A tester, a model, found it.

**How it showed.** In a move to another disk of one machine, kills at 6 of the command's 39 steps did.

**The cause.** The new stamp was written, and the keep still had the note of `move out`. That names no file, so it did not count as the keep's word for the copied log.

**The fix.** It counts if the log has just the length that it notes.

**The test.** `TestAMoveInThatIsInterruptedMayBeRepeated`, in internal/store/custody.
