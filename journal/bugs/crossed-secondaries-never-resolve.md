# Two names with a name server in each other got SERVFAIL

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** Each name had a working server outside .ark too, and Unbound resolved both. `ark dns --upstream` said that it took too many steps.

**The cause.** The resolver followed the cycle until the query's 40 steps were spent, and so never came to the other server.

**The fix.** The lookup of a server knows which zones wait for it, and looks up no host in those.

**The test.** `TestNamesThatServeEachOtherAreResolvedByTheirOtherServer`.
