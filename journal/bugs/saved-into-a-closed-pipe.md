# After `ark add | head -1`, the same command said "Saved" and wrote nothing

**Found by** a tester of the clients, in 6 of 140 rounds, with no fault.

**How it showed.** `ark add shop www A 192.0.2.1 | head -1` printed "Saved". Another home then removed the record, and the owner added it again. That command printed the old "Saved", exited with 0, and wrote nothing.

**The cause.** A command printed its result line by line, and only then forgot its pending record. Once `head` had gone, SIGPIPE ended it at the second line. The next such command was therefore taken for a repetition.

**The fix.** Every result leaves in one write.

**A second fault.** Errors of that write were dropped, so `ark lookup --json` onto a full disk exited with 0, and `ark watch` went on in silence. A command now exits with 1 if it cannot print its result. A write then stays pending, so that it is safe to run again. Servers drop lines, as before.

**The tests.** `TestAWriteIsOverOnceItsFirstLineHasBeenRead` and `TestACommandFailsIfItsResultCannotBePrinted`. With the fix, the tester's script went wrong in none of 360 rounds, of which 120 had `head -1`.

**The cost.** None was measured.

**What is left.** A command that is killed between printing its result and forgetting its record leaves that pending. The other order would be worse: a second run could then make the change twice.
The next such command then [says so if others have written since](resumed-update-overtaken.md).
