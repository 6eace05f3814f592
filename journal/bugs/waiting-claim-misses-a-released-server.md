# A claim that had waited could delegate to a server in a name that anybody could claim

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** `ark claim --wait`, `ark claim --at` and `ark bulk claim --wait` named a server in `hoster.ark`, which was released during the wait. The claim was saved.

**The cause.** The other names were checked only as the command began.

**The fix.** They are checked again before the claim is stored: after the opening, or 20 and 4 seconds before the stroke.

**The cost.** After an opening, a claim that depends on other .ark names leaves one lookup later. If that has no answer in two seconds, the claim goes with a warning, on the strength of the first check.

**The test.** `TestAClaimThatHasWaitedDelegatesToNoNameThatWasReleasedMeanwhile` in internal/cli/own.
