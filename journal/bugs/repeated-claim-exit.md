# A repeated claim that was saved exited with "nothing was changed"

**Found by** the review of d98578b, in its part on writing.

**How it showed.** `ark claim` was run again after an unknown outcome. It saved the pending claim, and exited with 6.

**The cause.** The command then makes the claim once more, to learn whether the name is still the claimant's. A refusal of that second step was reported as the whole command's.

**The fix.** The command remembers that it has saved this very claim, and exits with 7 instead. It costs nothing.

**The test.** `TestARepeatedClaimThatIsSavedIsNotReportedAsUnwritten`.

**Tried against it.** A second reader looked for other ways to exit with 6 after that point. The lookup for `--released` is one, but that flag is only for drafts.

**An independent attack.** By reading, it tried a third run after the second had failed, and a claim that another command had finished. The record stays pending in the first case, and no exit code lies in either.
