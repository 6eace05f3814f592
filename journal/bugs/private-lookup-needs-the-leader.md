# A private lookup of a free name waits for the leader if any claim has just been saved

**It is open.**

**Found by** a tester, a model, who read the code.

**How it shows.** With real servers in one process, the leader's blocks were dropped just after a claim had been saved. `Lookup` of another, free name was answered, and `LookupPrivately` was refused, in 60 of 60 runs. By reading, `Available`, `ark available` and `ark lookup` of a free name wait in the same way. No answer is wrong.

**The cause.** A private lookup shows the operators no name, so they cannot say that this name is not among their newest claims. They name a checkpoint that will hold all of those, the horizon, and only the log can make it.

**No cure has been tried.** To fall back on a plain lookup would let a stalling leader make clients show it the names that they want. A mirror could instead show the certificates of all claims beyond its checkpoint, if each operator's statement committed to its own list of those. That changes the statement and all three verifiers.

**The test.** `TestAFreeNameIsReadPrivatelyWhileTheLogStandsStill` is expected to fail. It passes if no block is dropped.
