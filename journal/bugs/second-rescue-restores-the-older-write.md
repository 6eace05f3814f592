# After a second rescue, `ark renew` put back a write that it had called given up

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Two rescues each left out a version 2, and the home had both certificates. For three names of four, the older write came back and ended the later one.

**The cause.** Files were ordered by version alone, so the one that had been set aside often came first.

**The fix.** A version's own file goes before those that were set aside for it.

**The cost.** None.

**The test.** `TestASecondRescueDoesNotBringBackAWriteThatTheFirstHasEnded` in internal/cli/own.
