# A private lookup of a free name waits for the leader if any claim has just been saved

**It is open.**

**Found by** a tester, a model, who read the code.

**How it shows.** With real servers in one process, the leader's blocks were dropped just after a claim had been saved. `Lookup` of another, free name was answered, and `LookupPrivately` was refused, in 60 of 60 runs. By reading, `Available`, `ark available` and `ark lookup` of a free name wait in the same way. No answer is wrong.

**The cause.** A private lookup shows the operators no name, so they cannot say that this name is not among their newest claims. They name a checkpoint that will hold all of those, the horizon, and only the log can make it.

**No client or mirror can cure it alone.** Suppose that the saved claim is of the wanted name, or else of another. Every reply that a reader or a mirror can get without naming it is the same in both cases: the checkpoint, its leaves and pages, and the horizon, which is only a number.
The right answers differ, so a fresh answer takes a request that names the name, or a new statement from the operators.

| Option, judged on paper | Why not |
|---|---|
| Fall back on a plain lookup | A stalling leader could make clients show it the names that they want. |
| The same, among made-up hashes | A liar with a list of words finds the one that is a name. |
| The same, [among its neighbours](released-name-leaks.md) | The neighbours are all in the tree, and the free name is not. |
| Answer from the last checkpoint | It is not fresh, and would call a saved name free. |

**A cure changes the core and the protocol.** A mirror could instead show the certificates of all claims beyond its checkpoint, if each operator's statement committed to its own list of those. That changes the statement and all three verifiers.

**The test.** `TestAFreeNameIsReadPrivatelyWhileTheLogStandsStill` is expected to fail. It passes if no block is dropped.
