# A scripted `ark edit` that was run again made its change twice

**How it showed.** A tester of [the fix before](other-command-called-saved.md) found it on real processes, five times in five. An edit with `sed` for its editor ended with an unknown outcome, and another command finished it. Run again, as advised, it made its change a second time.

**The cause.** Edits were left out of [the rule for repetitions](retry-applied-twice.md), since a person sees the data in the editor. A script does not.

**The fix.** The exception is gone. An edit looks for the note before it opens the editor, so that nobody types in vain.

**The test.** `TestAnEditThatAnotherCommandHasFinishedIsNotMadeAgain`.

**Tried against it.** Another tester of the fixes found that an edit which d98578b had left pending was still made twice, since that build does not note the editor. Such an edit now counts as a run of any edit: `TestAnEditThatAnEarlierBuildLeftPendingIsNotMadeAgain`.

**The cost.** After such an edit, the next one with that editor stops once, with exit code 3, and says which version the first was saved as.
