# One lying mirror could freeze a JavaScript program for minutes

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A list of 16 million zeros in place of mirrors held a claim for over 130 s, and took 1,750 MB.

**The cause.** Only forged signatures counted against a list, and each unreadable entry cost an exception.

**The fix.** At most 4,096 mirrors are read, and any reply whose top level has a list of over 65,536 entries is a failure. The same claim takes 2 s and 103 MB.

**The cost.** None.

**The test.** js/test/warrants.test.js, and "a proxy’s page, and a reply with millions of entries, are failures in plain words" in js/test/owner.test.js.
