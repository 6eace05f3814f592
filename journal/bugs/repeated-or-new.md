# A client cannot always tell a repeated write from a new one

**It is fixed**: see [the cure](#the-cure). What follows describes the bug as it was. It was what remained of [saved-into-a-closed-pipe](saved-into-a-closed-pipe.md), [note-gone-before-told](note-gone-before-told.md) and [slow-claim](slow-claim.md), whose fixers found it. Every record that is saved is one that its owner has signed.

**How it shows.** The first three cases matter only if somebody has changed the name between the two runs.

1. A command is killed after it has printed "Saved", and before it has forgotten its record. The next one like it is taken for its repetition. It exits with 0 and writes nothing, though it says that others have written since.
2. A command is killed after it has forgotten its record, and before it has exited. Run again, it makes the change anew. So does one that is run again from another `--home`. With `--from` it writes nothing, and [reports what the first run did](repeated-from.md).
3. A library's claim has no outcome, though it is saved, and the name is then released. Called again, it takes the name back.
4. A key in an SSH agent or a token claims a released name just as it once did. The outcome is unknown until the owner says that the first claim is old.

**The cause.** The same words may mean "finish that" or "do it again", and only the caller knows which. A command goes by the record that its home holds, and no process can print, remove a file and exit in one step. A library holds nothing between calls.

**What was tried.** Each of those three fixes narrowed the gap. To forget the record before printing would only turn the first case into the second. A client could remember its claims in memory, but that would not outlast its process, and would take a claim that is meant anew for a repetition, as in the first case. That has not been built.

**What a caller can do.** `--from` says which version a command means to change. A program keeps the record that `BeforeSend` shows it, and gives that to `Save`, or in JavaScript to `earlier`.

## The cure

The argument that this could not be cured rested on a promise of our own, P24: that the same words both finish an old write and make a new one. That promise gave way. **Each run is a new request, and only a version ties two together.**
A pending record is settled first, so that it cannot land later, but it decides nothing. The intents, the `finished-` notes and the resumed claims went. Old pending files still open, and their extra fields are ignored.

That leaves the changes that do harm when a blind retry makes them twice: a claim after a release, a transfer or release of a name that has come back, an undo, and a script's edit.

| Option | Verdict |
|---|---|
| `Claim` signs only version 1, and the others always demand `--from` | The first prototype. It is safe, but it breaks the README's `ark transfer example --to bob.pub --yes`, and every claim of a stranger's released name. |
| Exempt names at version 1 | That saves the README, but not the manual's transfer of a name at version 5. |
| Go by the version that the home last saw | A script's own lookups renew that, and another home has none. |
| **Ask the history whether these keys have made this change before** | Chosen. An earlier run that was saved is in the history. One that is still on its way competes for the same version. So the change is made once at most, from any number of homes. |

The cost is a read of the history, which servers have only as far as their checkpoint, for a handover without `--from`. A claim reads at most 256 versions, outside the budget that readers of histories share.
The first attempt used that budget, and `TestHistoriesShareOneBudgetThatAClaimDoesNotNeed` caught it. A longer history costs the claimant a second step, `Reclaim`, which reads none.

**What it gives up.** A blind retry of `add`, `remove` or `set` is a second request, and can undo what somebody did to those records in between. A claim that is run again after its name has moved on exits with 3 or 5, though its first run was saved.
A scripted `edit` whose input and output are both a terminal passes for a person's, unless its own home had a record pending.

**The tests.** `TestACommandThatWasKilledAsItSaidSavedIsOver` and `TestABlindRetryDoesNotRepeatWhatWouldDoHarmTwice` in internal/cli, and `TestAClaimThatIsCalledAgainAfterAnUnknownOutcomeDoesNotUndoARelease` in client.
The judge of the wide check no longer excuses a claim that undoes a release.
