# A command that was killed as it told of its earlier run let the next make the change again

**How it showed.** A tester of the fixes saw it in the code, and left it as a lead. A repeated command whose write [another has finished](retry-applied-twice.md) stops once, and says so.
If it was killed just before it said so, as it may be while it waits to write to a full pipe, the next run made the change a second time.

**The cause.** It removed its note of the finished write, and only then printed its message.

**The fix.** It prints first. A kill in between now only makes the next run say the same.

**The test.** `TestACommandThatIsKilledBeforeItTellsOfAnEarlierRunIsStillNotAppliedAgain`.

**The cost.** One more line of output.

**What is left.** No process can remove a file and exit in one step. A command that is killed between the two has printed its outcome, but has given no exit code, and the next run is a new command.
That is so after any write. A script that must be safe even then gives `--from`.
