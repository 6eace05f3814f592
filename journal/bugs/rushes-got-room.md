# With lanes of 4,000,000 bytes a second, a landrush is slow beside a distant operator or after a pause

**It is fixed.** The default lanes have 5,000,000, and had passed.

**Found by** a model that read the documents. The default had been raised, which gave every rush in the simulator more room for the same load.

**How it shows.** All the `TestRush…` tests were run with the earlier lanes. Nineteen pass, the two that are expected to fail still do, and two more fail.

| Test | Unanswered | p99 | Its limit |
|---|--:|--:|--:|
| `TestRushBesideAMoreDistantOperator` | 0.7% | 2.62 s | 2.2 s |
| `TestRushAfterAPause` | 1% | 2.24 s | 2 s |

**The cause.** Beside a distant operator a window's first size is larger, but the window began at the plain one and grew only as claims were finished. That left a backlog from the first seconds. The cause after a pause was not traced.

**What was tried.** With [a floor in claims for the first window](../../experiments/progress/rushes-got-room.patch), the rush beside a distant operator passes, and so do the nineteen, which are back on the earlier lanes. After a pause the p99 was still 2.20 s. It was not kept, since it widens the windows of all narrow lanes for half a cure.

**The fix.** A window that nothing has narrowed grows with its first size. The rush after a pause has passed since the desk has had [a fair queue and a new wait for peers' bundles](../one-schedule.md).

**The tests.** `TestRushInNarrowerLanesBesideAMoreDistantOperator` and `TestRushInNarrowerLanesAfterAPause` in the simulator.
