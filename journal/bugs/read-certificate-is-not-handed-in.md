# A busy gateway did not hand in the version that its write followed

**It is fixed.** No release had it.

**Found by** a tester, a model, who tried [the list of recent certificates](large-home-hands-in-at-random.md).

**How it showed.** A gateway read version 2 of a name, and saved version 3. It handed in only version 3, so the rescue gave both up.

**The cause.** The new list had only saved writes, so that `ark renew` would not flush it. A gateway also keeps the version that it has read.

**The fix.** That is listed too.

**The cost.** None.

**The test.** `TestTheVersionThatAWriteFollowsIsAmongTheRecentCertificates`, in internal/cli/home.
