# A bait could hold an operator for 20 s, and not 10

**Found by** [the second attacker outside the core](../attacks-on-the-fixes.md#outside-the-core-again).

**How it showed.** By reading [the cure for trickled pages](trickled-pages.md), and then with real servers on the simulated clock. An operator that had caught up once before waited 20 s for pages that only a liar served.

**The cause.** The peers that had served were counted every 10 s, and the count was cleared only then. So those of an earlier download passed for servers of the bait.

**The fix.** The count is cleared as each download begins. That costs nothing.

**The test.** `TestPeersThatServedAnEarlierCatchUpDoNotCountForABait`.

**Tried against it.** A second reader found that [replies to the download before](late-replies-counted.md) could still arrive after the count was cleared.
