# A retry said "nothing was written" of its own saved change, if its name server's name had been released

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ark set --from 1` was saved and not reported. The repetition exited with 2. So did a claim's, and that of `ark add` exited with 3.

**The cause.** The servers were checked before the pending record was settled, or the next version was looked at.

**The fix.** Every edit checks them in one place, just before it signs. A claim still checks first, since it may wait for an opening, but a pending record's outcome goes before that objection.

**The cost.** None. A resumed bulk job still refuses such a row, and says only that this run has written nothing.

**The test.** `TestARetryIsToldItsOutcomeThoughItsServersNameHasBeenReleased` in internal/cli/own.
