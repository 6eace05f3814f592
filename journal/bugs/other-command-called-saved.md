# A new command was taken for a repetition, and called saved

**How it showed.** A tester of the clients found it on real processes, three times in three. `ark set --from 1` ended with an unknown outcome, and was saved later as version 2. Another machine wrote version 3.
The same data with `--from 3` then printed "Saved: version 2" and exited with 0, and its change was never made. Likewise `--propose` wrote no draft, and an `ark edit` with another script for its editor never ran that script.
A repeated `ark remove` that another command had finished said that nothing was written.

**The cause.** A command was recognised by its change alone. That leaves out the version which the change is to follow and whether it is to be sent, and for an edit it leaves out everything.

**The fix.** A command repeats a pending one only if it asks for no draft, and its `--from`, if it has one, names the version before the pending record. An edit's editor is part of its change.
A command that finds no record to remove now looks for the note that its first run was finished.

**The tests.** `TestACommandFromALaterVersionIsNotTakenForAnEarlierOne`, `TestADraftIsWrittenThoughTheSameChangeWasPending`, `TestAScriptedEditIsNotMadeTwice` and `TestARemovalThatAnotherCommandHasFinishedIsNotReportedAsUnwritten`
guard it. `TestARepeatedCommandMayNameTheVersionThatItWasMadeFrom` keeps what must stay. The tester's script now gives the right outcome in each case, three times in three.

**Tried against it.** A second tester found [the edit that was made twice](edit-applied-twice.md), and that a command which added `--force` was still called saved while the name held a later writer's data.
The pending file now says whether it was forced. A command that adds the flag finishes that write, and then finds its data in place, or stops once with exit code 3.

**The cost.** An edit that an earlier build has left pending is finished, and then the next edit stops once, [whatever its editor](edit-applied-twice.md).

**What cannot be told apart.** An editor whose command line is the same, but which would do something else the second time, looks like a repetition. Running it again would make a true repetition's change twice.

**Since then** a command that adds `--force` is a new request, and is written as one: `TestACommandThatAddsForceIsANewRequest`.
