# With lanes of 4,000,000 bytes a second, a landrush is slow beside a distant operator or after a pause

**It is open.** The default lanes have 5,000,000, and pass.

**Found by** a model that read the documents. The default had been raised, which gave every rush in the simulator more room for the same load.

**How it shows.** All the `TestRush` tests were run with the earlier lanes. Nineteen pass, the two that are expected to fail still do, and two more fail.

| Test | Unanswered | p99 | Its limit |
|---|--:|--:|--:|
| `TestRushBesideAMoreDistantOperator` | 0.7% | 2.62 s | 2.2 s |
| `TestRushAfterAPause` | 1% | 2.24 s | 2 s |

**The cause** has not been traced. A window's sizes are times of its lane, and were shortened when the default grew, so narrower lanes have smaller windows than they had.

**What was tried.** With [a floor in claims for the first window](../../experiments/progress/rushes-got-room.patch), the rush beside a distant operator passes, and so do the nineteen, which are back on the earlier lanes. After a pause the p99 was still 2.20 s. It was not kept, since it widens the windows of all narrow lanes for half a cure.

**What to try next.** Trace the recovery after a pause.

**The test.** `TestRushInNarrowerLanesBesideAMoreDistantOperator` and `TestRushInNarrowerLanesAfterAPause` in the simulator are expected to fail.
