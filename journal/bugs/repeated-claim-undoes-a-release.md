# A claim that was run again took back a released name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ark claim`, `ark release` and the same `ark claim`, in one home, left the name claimed. 95d457b7 had exited with 3.

**The cause.** The home remembered a claim only if its first run had been left without an outcome.

**The fix.** If the home has the certificate of a version with the claim's owner and data, the claim takes no released name. It exits with 3, and names the `--from` that does. The separate note of untold claims is deleted.

**The cost.** To claim a name again on purpose, with the same data, takes `--from` or a new `--job` word. A home without that certificate cannot know, since to read the history first would show the name to the operators. A retry from another machine needs `--job`.

**The test.** `TestAClaimThatIsRunAgainDoesNotUndoARelease` in internal/cli/own.
