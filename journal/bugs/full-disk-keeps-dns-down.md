# A DNS gateway that restarted on a full disk exited with 2, so its unit never started it again

**It is fixed.** No release had it.

**Found by** a tester, a model, in the change that has a server refuse a home that it cannot write to.

**The cause.** Every such failure counted as bad usage, which the units do not retry. But a disk can be emptied, or mounted late.

**The fix.** The server exits with 1.

**The test.** `TestAServerThatCouldNotRememberTheRostersDoesNotStart`.
