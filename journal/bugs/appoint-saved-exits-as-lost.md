# A saved `ark appoint --from` exited with 3 when it was repeated after the manager had written

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The repetition printed "that write was saved", and then "nothing was written".

**The cause.** A repetition knows its record by working the data out again. The line of `appoint` has the included name's newest version, which had moved on.

**The fix.** A change whose data depends on another name says by `Change.Recognises` which data could be its own. For `appoint` that is the same line with any version.

**The test.** `TestARepeatedAppointmentIsFoundAfterTheManagerHasWritten` in internal/cli/own.
