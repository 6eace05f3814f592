# The check of the registrars' promises, and of the merged labs

A language model that had written none of the product brought [the promises](../cmd/arkcheck/promises.md) up to date after [the check of the opening](check-of-the-opening.md), and ran [the wide check](../cmd/arkcheck/README.md) again.
P91 to P96 are new, and P44 says that the two free rejoins are the shard's. P86 to P90 had only their packages' tests, so the new plan `registrars` judges them, and `absence` judges P91.
The runs found three bugs. The same model wrote the fixes for two, and nobody else has read those.

All runs were on one virtual machine of 32 cores, and none had `--unhurried`.

## Runs that the last page lacks

At 4e94638f the plans `handovers`, `leaders` and `restarts` passed, once each, with the seed 783887254. Their slowest claims took 0.47, 3.0 and 0.15 s. An independent attack on ce717c86, by reading and nine simulations, found no break.

## The first pass

This was of the plans with the most rejoins and draws, with seed 566991802. Each had six cores of its own, but the rest of the machine was overloaded. In `restarts` the median lookup took 15 to 30 ms, where it takes about 5 on an idle machine.

| Plan | Commit | Seconds | Result |
|---|---|--:|---|
| `disks` | 851731ac | 326 | passed. The slowest rejoin took 34.5 s |
| `draws` | 851731ac | 227 | passed |
| `returns` | 851731ac | 209 | passed. The slowest rejoin took 36.2 s |
| `mishaps` | 851731ac | 150 | passed |
| `backups` | 851731ac | 164 | passed |
| `restarts` | 851731ac | 119 | **P72** |
| `opening` | 851731ac | 156 | passed |
| `leaders`, `liars`, `handovers` | just after feaa1705 | 176, 276, 158 | passed |
| `registrars`, first draft | 851731ac | cut off at 240 | **P60, P86, P89**, and an audit that did not end |
| `registrars`, second draft | 851731ac | | passed, but every bulk change had been refused |
| `absence`, in two drafts | 851731ac, and later | | passed |

| Failure | Cause | Change |
|---|---|---|
| P72: a claim took 1.35 s | The product: [wasted recaps](bugs/recaps-spent-on-connecting.md), and [a wait before fetching](bugs/behind-after-a-restart.md) | The first is fixed, and the client leaves such a seat. The second is open |
| P60: one proof over HTTP did not verify | The product: [a name was asked for twice](bugs/name-asked-twice.md) | Fixed |
| P86 | The draft: a manager's own delegation hides its other records, as the manual says | That host is not asked for under a delegation |
| P89 | The draft: its bulk changes named no version, and `ark` rightly refused to write over data that it had not seen | They name one, and every free name must be claimed and changed |
| The audit | The draft: the check's secondary read no NS records | It reads them |

## The judges can fail

The labs' harness had just been merged, so faults were planted in real processes. Each row but the first is a mutation of the product.

| Fault | Breaches |
|---|---|
| Five liars | P14, P33, P48, P65 and P69 |
| A manager's records stand beside any of the owner's | P86: 9 of 24. Also P65 |
| A sponsor is served as one of the public | P88: 16 of 31 |
| A bulk row never reports a version above 2 | P89: 72 of 2,391 |
| EPP says 1000 for what is pending | P90: one such write was never saved, and none was pending |
| A window waits for nobody | P84: no loser was in the winner's draw |

The first draft of `absence` passed under that last mutation. Its rival was an ordinary client of the liars, whose claims they help no more than any other's. It is now their friend. P87 was tried only on made-up recordings.

## What was not judged

- No plan's ledger is large enough to have images, so starts from outlines and the mending of rot (P93) ran with no real operator.
- P15, P37, P66, P92, P95 and P96 have only the tests and workloads that the check's manual names.
- The loads are 5 to 100 actions a second, with short rushes.
- The manual lists [where each check is weaker than its promise](../cmd/arkcheck/README.md#where-a-check-is-weaker-than-its-promise).
