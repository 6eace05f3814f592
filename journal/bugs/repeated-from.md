# A saved change with `--from` was called lost when it was run again

**Found by** [the check of the promises](../wide-check.md#a-run-which-broke-p38-and-p67), on real processes with seed 9201. It broke P67, and was a part of [repeated-or-new](repeated-or-new.md).

**How it showed.** `ark set --from 51` saved version 52, and was killed just before it exited. Another writer saved version 53. Run again, the command exited with 3, and said "your record was not saved".
Likewise a repeated `remove` exited with 2, and a `transfer` or `release` with 5 once the next owner had written.

**The cause.** There were two. A command that has forgotten its record is a new one, and it compared `--from` only with the newest version.
And a command that finds the name as it asks has the client confirm that with a second lookup. If somebody wrote between the two, it reported a lost record, though it had signed none.

**The fix.** A change from version N can only be version N+1. If the name is beyond N, `set`, `add`, `remove`, `revert`, `transfer` and `release` read both versions, which the hash links from a fresh lookup prove.

| What the command finds | Exit code |
|---|---|
| N+1 has the owner and data that it would have made of N | 0, with the certificate of N+1, and a note if others have written since |
| The same, but its keys could not have signed that | 5 |
| N+1 is anything else, as when a rescue has given the first run up and another write has its place | 3 |
| The home last saw another record as version N, which a rescue has given up | 3 |
| The versions cannot be read before `--timeout` | 7 |

A command that has nothing to do, and then sees another write, exits with 0 for the version that it read, and says that others have written since. That needs no `--from`.

**A rival's identical change counts as saved.** Nothing in the registry tells it from an earlier run, since one key signs both alike. Two such writes that raced were both told "saved" already.
A script that needs one winner puts something of its own in the data, as [the guide](../../docs/owning.md) now says.

**The tests.** `TestAChangeFromAVersionThatIsRepeatedIsNotCalledLost`, and those of internal/cli/own/from_test.go. All fail without the fix but two controls:
`TestAChangeIsNotCalledSavedToACommandThatCouldNotHaveMadeIt` and `TestARepeatedChangeFromAVersionIsNotCalledSavedIfARescueHasGivenItUp`. The judge of the wide check is unchanged, and still excuses no such exit.

**The cost.** A command whose `--from` is out of date reads the history back to that version, and waits for a checkpoint if version N is not under one yet. While no history is served, it exits with 7 where it used to exit with 3 at once.
If another change followed N, it now exits with 3 even if the name is as it asks, where it said "Nothing to do", and even if the name has another owner or none, where it exited with 5 or 4.

**Tried against it.** A tester ran 522 changes on real processes, killing 636 of the 2,315 runs, and no exit code was false. But beside four mirrors that trickled, a `--from` that was eight pages of history old exited with 7, in 7 runs of 12.
Each page was a walk of its own, and used half of the time that was left. The command now makes one walk, by `Client.Certificate`. Only that tester's script shows the difference.

**What is left.** If the first lookup fails, the command exits with 6, which says nothing of an earlier run.
