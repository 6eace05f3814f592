# One damaged page made every full transfer of `ark zone serve` fail

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The primary went on following the registry, and said that it was ready.

**The cause.** Its follower fetched only pages beyond its checkpoint.

**The fix.** Once a page has been found damaged, the next look at the registry checks the whole copy, and fetches what is damaged. Until that succeeds the look fails, and so does `/readyz`.

**The test.** `TestAFollowerMendsAPageThatItHasFoundDamaged`.
