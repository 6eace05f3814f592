# A mirror crashed a prover with more true pages than it had asked for

**Found by** a tester, a model, at 344c211f.

**How it showed.** `ark prove` panicked in 29 of 30 calls, and a witnessing mirror in 8 of 10 starts.

**The cause.** The reply was verified as true, but not as the answer to the request. Its proof had another shape than that of one page.

**The fix.** `fetchPage` refuses a reply that has not exactly one page.

**The cost.** None.

**The test.** `TestAMirrorThatSendsMorePagesThanWereAskedForIsPassedOver`.
