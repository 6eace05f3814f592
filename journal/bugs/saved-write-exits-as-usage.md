# A saved write exited with 2, or with a bare error, if the home failed afterwards

**It is fixed.**

**Found by** a tester, a model, and by a model that gave EIO to each call on each of the home's files in turn.

**How it showed.** If a stat of the certificate's path failed, the command called that file damaged, and exited with 2, which a script takes for nothing written. If the signed record could not be removed, it exited with 1, and the error did not say that the write was saved.

**The cause.** A failed stat counted as an existing file, and the error kept the exit code of its cause. The last step's error was passed on as it was.

**The fix.** A failed stat is reported as itself. A failure of the home after the command's own write has its outcome exits with 1, and names that outcome.

**The cost.** None.

**The test.** `TestAWriteIsCalledSavedThoughTheHomeFailsAfterwards` in internal/cli/own.
