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
| P72: a claim took 1.35 s | The product: [wasted recaps](bugs/recaps-spent-on-connecting.md), and [a wait before fetching](bugs/behind-after-a-restart.md) | The first is fixed, and the client leaves such a seat. The second was fixed later |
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

## The last pass

This was of e790e1f7, with the unused seed 954821768. **Of the 27 plans, 24 passed, two broke timed promises, and `leaks` was left out by a slip. So the check has not passed.** No run lost a write or gave a wrong answer. The upgrade was from db7e27c, and every falsified recording was caught.
The manual asks for eight cores for each plan. To save time these had six, and those with the lightest load three, which was a mistake.

| Plan | Seconds | Result |
|---|--:|---|
| `followers` | 322 | **P38, P58** |
| `disks` | 357 | passed |
| `rosters` | 366 | passed |
| `silences` | 490 | passed |
| `machines` | 220 | passed |
| `liars` | 226 | passed |
| `readers` | 222 | passed |
| `rescues` | 179 | passed |
| `returns` | 190 | passed |
| `registrars` | 247 | passed |
| `primary` | 328 | passed |
| `leaders` | 168 | passed |
| `backups` | 175 | passed |
| `upgrade` | 203 | passed |
| `handovers` | 142 | passed |
| `draws` | 237 | passed |
| `mishaps` | 154 | passed |
| `relays` | 107 | passed |
| `starved` | 69 | passed |
| `restarts` | 96 | passed |
| `lateness` | 54 | passed |
| `absence` | 99 | passed |
| `short` | 71 | passed |
| `keys` | 95 | passed |
| `opening` | 141 | passed |
| `years` | 1,381 | **P47** |

**`followers`, on six cores.** Three calls of 26,807 ended 3.0 to 4.0 s late, where 3 s are allowed, and one SERVFAIL took 5.3 s, where 5 are. All four ended within 5 s after the outage was healed.
The cores were overloaded just then: the check's own load began a fifth of its usual calls for 1.5 s, and the liars' reports of each second came up to 2 s apart.
The runs below sought the cause, once each with the same seed, and all passed. They suggest that both the new lookups over HTTP and the newer product need more of the processors at that moment. The first run still counts as failed.

| Run | Cores | The latest call was late by |
|---|--:|--:|
| The whole plan, at e790e1f7 | 8 | 0.47 s |
| Only `outage`, at 4e94638f, without the new lookups and with them | 6 | 0.69 and 2.12 s |
| Only `outage`, at e790e1f7, without and with them | 6 | 1.53 and 2.95 s |

**`years`, on three cores.** After some 270 changes of roster, a new client's `Status` showed no operator within its 5 s, and still dialled the addresses of the genesis file. The cores were nearly full when they were measured, a new client's claim had just taken 15.9 s, and the plan took 1,381 s against 773 in the pass before.
The same call succeeded at the end, once the load had stopped. So a lack of processors is the likely cause, but the plan was not run again, and a slower product is not ruled out.

**The simulator** passed 1,300 new seeds at e790e1f7, from 954821768 on.

## What was not judged

- Plain `arkcheck` and the workloads of `everything` were not run.
- The EPP gateway changed after the last pass. Only the episode `epp` was run on that, at 2c7c6a23, and it passed.
- No plan's ledger is large enough to have images, so starts from outlines and the mending of rot (P93) ran with no real operator.
- P15, P37, P66, P92, P95 and P96 have only the tests and workloads that the check's manual names.
- The loads are 5 to 100 actions a second, with short rushes.
- The manual lists [where each check is weaker than its promise](../cmd/arkcheck/README.md#where-a-check-is-weaker-than-its-promise).
