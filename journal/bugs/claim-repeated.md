# A repeated claim took back a released name, or was called lost

**How it showed.** A tester of the clients found it on real processes, three times in three. `ark claim` was killed, and `ark release` finished that claim and released the name. Run again, as advised, the claim took the name once more, as version 3.
After `ark transfer` it said that its record was not saved, though that was version 1.

**The cause.** Claims were left out of [the rule for repeated commands](retry-applied-twice.md), since a claim must not look its name up, and its certificate does not say who has the name now.
A claim that had finished its own first run went on to claim again too, and so undid a release from another machine.

**The fix.** Whichever command finds a pending claim saved leaves the same note as for any other write. A claim that finds its note looks the name up, which reveals nothing once it is certified. It succeeds if the name is as it asked.
Otherwise it writes nothing, says which version it was saved as, and exits with 3, once. A claim of a released name starts with version 1, which may be an older claim's very record, so that leaves no note if the home had its certificate beforehand.

**The tests.** `TestAClaimThatAnotherCommandHasFinishedIsNotMadeAgain` and `TestARepeatedClaimDoesNotUndoAReleaseFromAnotherMachine` guard it. `TestARepeatedClaimOfAReleasedNameIsNotTakenForTheClaimBefore` keeps what must stay.

**The cost.** If the very same claim was once made from another home and the name released, an interrupted claim is taken for that one, and must be run once more. The pending file has a new field, `already_kept`.

**Since then.** [Each claim has a signature of its own](slow-claim.md), so that cost is left only to a key in an SSH agent. A claim that finishes its own earlier run exits with 0, since it may be the run that saved the record.
