# The wide check sometimes waited in vain for an operator that had exited

**It is fixed.** It was a fault of the tests. A tester, a model, traced it.

**How it showed.** The short plan said that the registry had not recovered from a power cut, though writes were being saved.

**The cause.** The harness emptied and rewrote an operator's configuration just as that operator read it. The operator exited in 3 restarts of 300.

**The fix.** The harness replaces the file by a rename, and none exited in 300. A wait for the operators also ends at once, with the reason, when a server has exited by itself.

**The test.** `TestTheShortPlanOfTheWideCheck`.
