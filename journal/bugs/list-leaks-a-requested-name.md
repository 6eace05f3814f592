# `ark list` showed a server a free name that had been requested

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After `ark request` for a name that a broker was yet to claim, `ark list` sent its hash to a mirror.

**The cause.** The list looked every name up openly, unless the command that had noted it had also marked it as wanted.

**The fix.** A name is looked up privately unless the home shows that it has been claimed. No name is marked or left out. That costs a private lookup for the names that the home has neither seen nor written.

**The test.** `TestAListDoesNotGiveARequestedNameAway` in internal/cli/read.
