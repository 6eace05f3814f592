# A client cannot always tell a repeated write from a new one

**It is open.** It is what remains of [saved-into-a-closed-pipe](saved-into-a-closed-pipe.md), [note-gone-before-told](note-gone-before-told.md) and [slow-claim](slow-claim.md), whose fixers found it. Every record that is saved is one that its owner has signed.

**How it shows.** The first three cases matter only if somebody has changed the name between the two runs.

1. A command is killed after it has printed "Saved", and before it has forgotten its record. The next one like it is taken for its repetition. It exits with 0 and writes nothing, though it says that others have written since.
2. A command is killed after it has forgotten its record, and before it has exited. Run again, it makes the change anew. So does one that is run again from another `--home`. With `--from` it writes nothing, and [reports what the first run did](repeated-from.md).
3. A library's claim has no outcome, though it is saved, and the name is then released. Called again, it takes the name back.
4. A key in an SSH agent or a token claims a released name just as it once did. The outcome is unknown until the owner says that the first claim is old.

**The cause.** The same words may mean "finish that" or "do it again", and only the caller knows which. A command goes by the record that its home holds, and no process can print, remove a file and exit in one step. A library holds nothing between calls.

**What was tried.** Each of those three fixes narrowed the gap. To forget the record before printing would only turn the first case into the second. A client could remember its claims in memory, but that would not outlast its process, and would take a claim that is meant anew for a repetition, as in the first case. That has not been built.

**What a caller can do.** `--from` says which version a command means to change. A program keeps the record that `BeforeSend` shows it, and gives that to `Save`, or in JavaScript to `earlier`.

**The tests.** `TestACommandThatWasKilledAsItSaidSavedIsOver` in internal/cli and `TestAClaimThatIsCalledAgainAfterAnUnknownOutcomeDoesNotUndoARelease` in client show the first and third cases, and are expected to fail.
The second leaves a home just as a finished command does, so no test can demand anything else of it, except with `--from`, which is [fixed](repeated-from.md).
`TestASlowClaimWithAKeyThatAlwaysSignsAlikeSaysThatItCannotTell` shows the fourth.
