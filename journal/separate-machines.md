# Separate machines

Every operator had a virtual machine of its own: AMD EPYC (family 26, model 2), 4 GiB for each core, on hosts shared with others.
The load ran in 13 parts on about 7 machines of 8 cores. Delays came from `--wan wan.json`; fsync was on, and every answer
was verified. The commands are those of [the benchmark](../cmd/arklab/README.md#separate-machines).

The network is tunnelled, which costs each machine some CPU. "On N cores" means `taskset` and `GOMAXPROCS` on a larger machine,
so the tunnel had other cores. The machines differ: at one load the slowest operator uses up to twice the CPU of the fastest.
**Each row is one run.** Latencies are p99 in ms. The merged reports are in [reports/machines](reports/machines), as
`NAME.COMMIT.json`, with the workload and each server's CPU added, and the histograms of single seconds left out.

## 40 million names

`target.json` in full, with its 4 liars. The registry grew from run to run. Each figure is that of the worst phase.

| Cores | Commit | Names at the end | Lookup | Uncontested, update | Contested | Slowest | Refused | Peak memory | |
|---|---|---|---|---|---|---|---|---|---|
| limit | | | 400 | 600 | 2,000 | 10,000 | 0.1% | 8 GiB | |
| 4 | fc7902d | 48.5M | 326 | 408 | 561 | 3,266 | 0 | 6.4 | **holds** |
| 3 | cdc82e5 | 46.5M | **537** | 444 | 655 | 2,632 | 0 | 6.4 | holds but for lookups in the first phase |
| 2 | a7e9364 | 44.6M | **6,423** | **2,703** | 1,704 | **10,025** | **0.8%** | 7.2 | refuses a third of the third phase's claims |
| 8 | 96321d1 | 41.9M | **410** | 426 | 1,442 | 3,958 | 0 | 5.9 | an early commit |

Nothing was unresolved, and there was no violation. **Four cores is the fewest that held everything.** The miss on 3 comes from the first
3 s, soon after a restart; the other phases' lookups were at most 356. On 4 cores, at 20,000 claims and 300,000 lookups a second,
the median operator used 1.5 and the busiest 2.2. The disk held 10.7 GB at 41.9M names and 12.6 GB at 48.5M. A restart takes
17 to 20 s on 8 cores, 26 to 31 on 4, 34 to 38 on 3, and 48 to 60 on 2.

A 3-core run with phases of 20 s held every limit, but does not count: evidence survives a restart, so its liars began convicted. For the
rows above we deleted the evidence first.

## Replacing an operator

At 43M names, on 4 cores, under `steady.json`'s rates with `catch-up.json`'s 3 liars (41f7c83). Operator 6 was killed and its disk emptied,
and `ark roster` gave its seat to **a new key**, with 9 offline signatures. The newcomer kept the address, and so the delays.

It was **live 92 s after the kill**: 58 s to fetch 11.0 GB, and 32 s to index. All three liars were caught serving false pages. In the worst
30 s, lookups went from 320 to 365 (**1.14 times**), claims from 328 to 338, and updates from 338 to 348. Nothing was refused.

## Losing operators at peak

Peak is the second phase of `target.json`, here with 1M names or more, no liars, and machines of 4 cores.

**Power cuts** dropped whatever the disk had not synced. The history covered every name, and `arklab check --genesis` read them all back.

| Cut | Commit | Names read back | Violations | Meanwhile |
|---|---|---|---|---|
| 4 operators | 0bcb23e | 262,537 | **0** | nothing refused; for 5 s, lookups took up to 3.9 s and writes 1.6 s |
| all 13 | c0c4630 | 291,725 | **0** | restarted after 5 s, live 2 to 3 s later, at usual speed some 6 s after that; 8.6% of the run refused |

**Killed or paused**, over the 25 or 30 s after the fault. Operators 0 to 3 are all those in Europe.

| Fault | Commit | Lookup | Uncontested, update | Contested |
|---|---|---|---|---|
| kill 0, 1, 2, 3 | 96321d1 | **422** | 467 | 606 |
| | a7e9364 | **643** | **979** | 1,163 |
| | cdc82e5 | **406** | 410 | 553 |
| | 3ba3392 | 383 | 442 | 930 |
| pause 0, 1, 2, 3 | 96321d1 | **688** | 383 | 508 |
| pause 1, 4, 7, 10 | 96321d1 | **705** | **1,491** | 1,434 |
| | a7e9364 | **2,212** | **3,162** | **3,179** |
| | cdc82e5 | **1,393** | **1,458** | 1,712 |
| | 3ba3392 | 350 | 397 | 553 |
| | dc344d4 | 354 | 440 | 700 |

The last commits hold the limits, after changes to how the client leaves a silent mirror, among others. What is in flight at the fault
is slower: lookups up to 0.8 s, and races up to 3.5 s. In the dc344d4 run, lookups took 586 in the 10 s *before* the fault, just after a restart.
With exactly 9 left, any machine's hiccup is everyone's. A probe traced one bad stretch to a 0.74 s stall of one machine's network; the others are
unexplained, so the good rows may owe something to a quieter minute.

## Load and overload

Fresh claims only, on machines of 4 cores (41f7c83), 10 s at each rate:

| Offered a second | 5,000 | 10,000 | 20,000 | 30,000 | 40,000 | 45,000 | 50,000 | 55,000 |
|---|---|---|---|---|---|---|---|---|
| p50 | 260 | 274 | 281 | 293 | 336 | 432 | 844 | 872 |
| p99 | 315 | 336 | 342 | 363 | 418 | 1,999 | 2,376 | 2,408 |
| Refused | 0 | 0 | 0 | 0 | 0 | 9% | 37% | 59% |

Then twice the rate held, for 15 or 20 s, and back to about three quarters of it. The aim is to complete 80%, and recover in 5 s.

| Cores | Commit | Held | Completed, of that | Refusals end after |
|---|---|---|---|---|
| 1 | 0bcb23e | 12,000 | 85% | not measured |
| 1 | c0c4630 | 12,000 | **77%** | **about 10 s** |
| 1 | 41f7c83 | 12,000 (it holds 14,000) | 108% | 4 s |
| 1 | f8aaa12 | 14,000 | 90% | **10 s** |
| 4 | 41f7c83 | 40,000 | **49%**, and 42% when profiled | **11 s**, and over 15 s |
| 4 | f8aaa12 | 40,000 | **48%** | **7 s** |

**This is a miss.** Nothing is left unresolved, and the load gives up on a refused write after its 2 s of retries; we did not time the first refusal.
On 4 cores only 2.2 are busy. In the profile, a quarter of the node's one loop went on looking up submitted names in the tree, which it did for refused
writes and their retries too. Earlier, at 96321d1 and 0bcb23e, overload stopped checkpoints for up to 50 s, and the checker could not read
31,785 and 50,430 saved names in time. See [overload](overload.md).

## Scaling

**Shards** (41f7c83), each process on one core of its own machine. A rate is held if nothing is refused and p99 is under 600, for 10 s. The steps were 1,000 for each shard.

| Shards | 1 | 2 | 4 |
|---|---|---|---|
| Claims a second | 14,000 | 28,000 | 56,000 (**4.0 times**) |
| p99 | 385 | 438 | 537 |

**Standalone mirrors**, each on one core, with one client beside it (`--one-mirror`, and no delay on that link), 1M names, and 2,000 writes a second.
The build was fc7902d with the fix below. Steps lasted 6 s, and the highest was 100,000 for each mirror, at which the median mirror used 0.6 of its core.

| Mirrors | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Lookups a second | 100,000 | 200,000 | 400,000 | 800,000 | 1,600,000 |
| p99 | 237 | 283 | 277 | **461** | **1,114**, and 0.1% refused |
| Highest step within 400 | 100,000 | 200,000 | 400,000 | 480,000 | 1,280,000 |

Our first two tries at this curve collapsed, at rates as low as 40,000 a mirror, and stayed down with the mirror half idle. We blamed its CPU, then a convoy
on the client's lock; a client without that lock did no better. A dump of goroutines showed the client *disconnected*. A mirror took 65,536 names from one reader but hung
up once 32 MiB of answers were queued, so after any stall the reader sent its backlog, was cut off, and sent it again. With room for those answers
(dc344d4), 97% of lookups complete in the 15 s after a burst, where 8% did.

**325 machines** (0b1c74b): 24 shards on 312 machines of one core, and 13 of 8 cores for the load; 2.4M names, no liars, and only the operators' own
mirrors. Here the tunnel shares the one core: no operator's process got more than 0.57 of it. Steps lasted 8 s.

| Claims a second | 24,000 | 48,000 | 72,000 | 96,000 | 120,000 |
|---|---|---|---|---|---|
| p99 | 483 | 528 | **840** | **975** | **1,909**, and 2.6% refused |
| Lookups a second | 120,000 | 120,000 | 0 | 0 | 0 |
| p99 | **528** | **549** | | | |

So it completed 96,000 claims a second with none refused, but met the limit for claims only up to 48,000, and that for lookups at no step.
That is 4,000 for each shard, against 14,000 with a core to itself. A steeper run came first, up to 192,000 claims and 960,000 lookups a second. It was overloaded
from its second step, completing 43,000 to 88,000 claims a second, and left 2,704 unresolved. One load machine lost touch with at least 20 operators, and was still reading
its names back when we stopped the cluster, 35 s after the load. It reported 256,073 violations, of which the examples kept are all names that it could not read. The other 12 parts reported none. We did not
read those names again, so that part proves nothing either way.

**An estimate for 1,000 machines, not a measurement.** The roster allows 64 shards, which take 832 machines and leave 168 for mirrors. Shards share nothing.

| If each machine is like | For each shard | Times 64 |
|---|---|---|
| those of the large run, within the limit for claims | 2,000 | 128,000 claims a second |
| the same, with p99 about 1 s | 4,000 | 256,000 |
| those of the 4-shard run: a whole core | 14,000 | 896,000 |

At 80,000 each, 168 mirrors would answer 13 million lookups a second. That is the weaker guess: we loaded at most 16, on one shard. Each would have to follow only some
of the shards, and every lookup also costs each operator of its shard a little.
