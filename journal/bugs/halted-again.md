# After a repeated halt, `apply` and `run` each pointed to the other

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** An operator that had run since a rescue was halted again by mistake. `ark rescue apply` said to use `ark operator run`, which said to use `ark rescue apply`.

**The cause.** `Apply` did not look for the halt once it had found that the operator had run.

**The fix.** Both commands now say that the file `halted` may be deleted if the halt was a mistake, and nobody has signed a plan that has its survey.
`apply` does not delete it by itself: the second halt may be for a second rescue, which relies on that operator signing nothing more.

**The test.** `TestApplySaysThatAnOperatorHasHaltedAgain`. The fix costs nothing.

**Tried against it.** In [400 random sequences](apply-halts-again.md) by a second reader, `Apply` never released an operator that had halted again. The message of `ark rescue apply` was only read, and that of `ark operator run` was not examined.
