# The page's test of a hanging mirror failed when the machine's network changed

**It is fixed.** It was a fault of the tests. A tester, a model, traced it.

**How it showed.** The test failed in 5 runs of 5 while a router's address was learnt anew. The page itself coped.

**The cause.** After a change of network Firefox closes every silent connection, and logs an error that the driver takes for an uncaught exception.

**The fix.** The tests' profile turns `network.notify.changed` off, and 5 runs of 5 passed.

**The test.** `TestThePageOutlastsAMirrorThatHangs`.
