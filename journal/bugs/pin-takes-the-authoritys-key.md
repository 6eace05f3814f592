# `ark pin` published an authority's key as the server's

**It is fixed.** It was found by a tester, a model.

**How it showed.** Given a chain with the authority first, it replaced the working pin, and every visitor was refused.

**The cause.** It took the first certificate of the file.

**The fix.** It takes one that has signed no other in the file, and refuses a file with only an authority's. `IsCA` alone does not show one, since OpenSSL sets that in a self-signed server's certificate too.

**The test.** `TestTheServersKeyIsPinnedWhereverItStandsInAChain`.
