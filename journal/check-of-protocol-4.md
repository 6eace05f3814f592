# The check of protocol 4

A language model that had written none of the code listed what the mission and the documents promise, compared that with what [the wide check](../cmd/arkcheck/README.md) judges, and ran every plan. The load records what each client sends and gets back, and the judge reads only that recording.

## What was promised, and not judged

The mission's promises are P1 to P7 and P14 of [the list](../cmd/arkcheck/promises.md): a saved update is never lost, a version has one certified record, its previous owner has signed it, and a read is fresh or refused. Their judges were read again and left as they were. These promises were new.

| Promise | What judged it | What judges it since |
|---|---|---|
| A restart ends no epoch | `rolling-restart` | The same, and `leaders-stopped`. The script `everything` had left their plan out |
| A stopped leader hands over | Nothing | P72, in both |
| A restored machine votes only when let in or vouched for | `five-snapshots`, `power-cut-some` | The same |
| A newcomer awaits the true end | Nothing, since no administrator gave one | P74, in `handover-waits` |
| Each run of a command is a new request | Only its harmful half, as P24 | P75, in `repeated-commands`. A first run must not exit with 11 |
| A rescue freezes what it cannot carry over | Nothing: whatever the plan listed was forgiven | P54. A rival claims each listed name, and the owner restores each write for which it has a certificate |
| A primary that is cut off stops serving | Nothing | P76, in `primary-cut-off` |
| A late leader adds at most 250 ms | Nothing | P73, in `leader-fitful` and `leaders-late` |

## Judges that others had changed

| Change | Finding |
|---|---|
| P11: a stale read may be refused between a seat's two keys | As narrow as the promise. But nothing demanded that refusal, so P53 now does, of each client that knows the new roster |
| `wrong-clocks`: a gateway jumps by 110 s, where it was 19 min | Too weak, since only the way back had been narrowed. A gateway now jumps 110 s back and 19 min ahead, with every seed |
| `--lost` in the runbook | Right: it names only parties that are down. A write that they alone had signed is not owed a restore |
| `Claim` may lose to a version 1 of the last 30 s | Exactly what the manual says, and for version 1 alone |
| A claim that is run again may be told "lost" | Too weak: that was allowed even if the name was still as the claim had left it. The next version must now have been sent |

**A judge of our own that could not fail.** P72 first allowed each claim one second, as the aim was stated. With SIGKILL in place of SIGTERM the run passed all the same, since a killed leader costs only 0.63 to 1.0 s, against at most 0.26 s for one that hands over.
P72 now also wants fewer than half of the restarts to cost 0.5 s, and that mutation fails. The episodes of P73 to P76 have been tried against no mutation of the product.

## The breaches on starved cores

Earlier runs on four cores, at a load average of 150 to 300, had broken P12 and P38 to P40. Their recordings show calls of every kind ending late together, in bursts of a few seconds. Among them are answered lookups, and writes with a deadline of milliseconds that never left the client.
No one path of the code is common to those, so the recording process was not being run, as in [late-calls](bugs/late-calls.md). The recording with 25 late writes of `rescues` was not at hand, and another of that plan was read in its place.

The lateness follows the cores' load. The latest call of `rescues` ended 1.3 s after its deadline on cores that were 92% busy. Those of `liars` and `backups` ended 0.1 and 0.2 s after theirs, at 68% and 53%.
The run with 22 changes of leader had had four more before its rescue, so that was not their cause. On eight cores, in two runs of `rescues`, the six logs that were read show no change of leader and one.

## The first pass

All runs were on one virtual machine of 32 cores, each in network namespaces of its own, and none with `--unhurried`. "Busy" is the use of the run's cores, by anything: a light plan often ran beside it, and at times a test suite. The upgrade was from db7e27c.
A to D were unlanded states of the new judges, on the product as it stood between c03a08d5 and de758a68. The two runs of c03a08d5 had the old judges, and the plan `short` was left out.

| Plan | Seed | Commit | Cores | Busy | Seconds | Requests | Breaches |
|---|---|---|---|--:|--:|--:|---|
| `rescues` | 810341 | c03a08d5 | 14-21 | 92% | 166 | 15,474 | none |
| `liars` | 810341 | c03a08d5 | 14-21 | 68% | 220 | 50,047 | none |
| `primary` | 810341 | A | 14-21 | 57% | 331 | 4,575 | none |
| `handovers` | 810341 | A | 14-21 | 66% | 93 | 13,111 | none |
| `backups` | 810341 | A | 14-21 | 53% | 130 | 17,281 | none |
| the episode `leaders-stopped` | 810341 | B | 14-21 | 58% | 50 | 6,549 | none |
| `silences` | 810341 | A | 14-21 | 62% | 489 | 24,167 | none |
| `rescues` | 810342 | B | 14-21 | 66% | 150 | 16,939 | none |
| `lateness` | 810341 | B | 14-21 | 59% | 48 | 4,962 | none |
| `keys` | 810341 | C | 14-21 | 45% | 85 | 4,116 | none |
| the episode `leader-fitful` | 810341 | D | 14-21 | 72% | 71 | 8,578 | none |
| `rosters` | 810341 | D | 14-21 | 79% | 245 | 47,822 | none |
| `years` | 810341 | de758a68 | 14-21 | 87% | 676 | 34,904 | none |
| `returns` | 810341 | de758a68 | 14-21 | 79% | 177 | 22,701 | none |
| `restarts` | 810341 | de758a68 | 14-21 | 87% | 115 | 13,740 | none |
| `machines` | 810341 | de758a68 | 14-21 | 93% | 334 | 34,383 | none |
| `readers` | 810341 | de758a68 | 14-21 | 82% | 212 | 40,416 | none |
| `upgrade` | 810341 | de758a68 | 14-21 | 83% | 178 | 11,562 | none |
| `leaks` | 810341 | de758a68 | 14-21 | 85% | 128 | 15,873 | none |
| `leaders` | 810341 | de758a68 | 14-21 | 73% | 160 | 43,394 | none |
| `disks` | 810341 | de758a68 | 14-21 | 58% | 254 | 62,740 | **P44** |
| `starved` | 810341 | de758a68 | 14-21 | 39% | 70 | 14,310 | none |
| `relays` | 810341 | de758a68 | 14-21 | 52% | 104 | 14,606 | none |
| `mishaps` | 810341 | de758a68 | 14-21 | 54% | 88 | 9,505 | none |

**The breach.** In `disks` a seat that had been rolled back once and wiped twice was wiped again, and killed twice just as its rejoin was granted. Each start is a new request, and a seat's wait doubled with each, up to 600 checkpoints. Its last two starts waited 32 and 64.2 s, where P44 allows 60 s. Nothing was lost, and clients were served throughout.
The check's limit stayed. The wait now [doubles only once](restarts.md), since c887553d, and with the same seed that start took 36.4 s. That run is the first row below.

## The last pass

All 22 plans passed, with a seed that had not been used. Four ran at a time on eight cores each, with `years`, `silences` and `primary` beside them. A test suite shared cores 0-13 and 22-31 for the first minutes.

| Plan | Seed | Commit | Cores | Busy | Seconds | Requests | Breaches |
|---|---|---|---|--:|--:|--:|---|
| `disks` | 810341 | c887553d | 0-7 | 86% | 280 | 58,488 | none |
| `disks` | 927463 | c887553d | 24-31 | 81% | 254 | 55,252 | none |
| `silences` | 927463 | c887553d | 24-31 | 81% | 492 | 24,832 | none |
| `years` | 927463 | c887553d | 0-7 | 89% | 762 | 38,119 | none |
| `liars` | 927463 | c887553d | 16-23 | 71% | 227 | 48,983 | none |
| `primary` | 927463 | c887553d | 16-23 | 70% | 327 | 4,544 | none |
| `rosters` | 927463 | c887553d | 8-15 | 81% | 306 | 55,132 | none |
| `machines` | 927463 | c887553d | 16-23 | 65% | 187 | 25,413 | none |
| `readers` | 927463 | c887553d | 24-31 | 82% | 218 | 42,140 | none |
| `mishaps` | 927463 | c887553d | 0-7 | 89% | 123 | 14,233 | none |
| `returns` | 927463 | c887553d | 8-15 | 74% | 162 | 19,779 | none |
| `upgrade` | 927463 | c887553d | 0-7 | 91% | 181 | 13,810 | none |
| `leaders` | 927463 | c887553d | 16-23 | 67% | 154 | 43,065 | none |
| `rescues` | 927463 | c887553d | 24-31 | 74% | 177 | 17,551 | none |
| `backups` | 927463 | c887553d | 8-15 | 71% | 117 | 14,941 | none |
| `leaks` | 927463 | c887553d | 0-7 | 93% | 146 | 17,341 | none |
| `restarts` | 927463 | c887553d | 16-23 | 65% | 90 | 12,219 | none |
| `handovers` | 927463 | c887553d | 8-15 | 64% | 141 | 20,761 | none |
| `relays` | 927463 | c887553d | 24-31 | 72% | 104 | 15,252 | none |
| `keys` | 927463 | c887553d | 16-23 | 67% | 85 | 4,217 | none |
| `starved` | 927463 | c887553d | 0-7 | 68% | 79 | 13,435 | none |
| `lateness` | 927463 | c887553d | 8-15 | 69% | 56 | 4,925 | none |
| `short` | 927463 | c887553d | 24-31 | 67% | 54 | 1,427 | none |

## What was not judged

- Only the wide check was run: not plain `arkcheck`, the workloads of `everything`, or the simulator. So P15, P37 and P66 were not judged, nor P55 for releases that take turns.
- The loads are 5 to 100 actions a second, with rushes of up to 2,400 claims, on one machine. Only `starved` has delays.
- The lab's late liars hold a block for about a second, and had all been replaced before `leaders-late` began to time claims. None aims just below 250 ms. Only the pauses of `leader-fitful` come near that.
- A saved write is frozen only by chance. `backups` and `restarts` restored eight in all. In `rescues`, beside liars, no owner restored any of the listed names, and none was owed.
- No liar holds a retired key during a handover, so P74 was judged against a made-up digest, and not against a second end.
- The manual lists [where each check is weaker than its promise](../cmd/arkcheck/README.md#where-a-check-is-weaker-than-its-promise).
