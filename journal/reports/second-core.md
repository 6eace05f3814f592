# The second core's figures

These are the figures of protocol version 1, which [the third core](../third-core.md) replaced, long before the bugs of d98578b were fixed. They are kept as they were written, so "today" and "the latest" mean its last days.
[performance.md](third-core.md) has the present ones.

**On a real network the registry misses its target.** With packets of 1,500 bytes and one shard, claims took [up to 5.9 s with no liars, and 25 s with them](#on-a-real-network), and the full crowd did not get through.
The best run of the full crowd took 1.5 s at p99, with packets of 60 kB, three shards and 4 careless liars. Most figures here are of one run.

Times are p99 in milliseconds, unless marked. Fsync was on, and every answer was verified. No run gave a wrong answer. The reports of the runs on separate machines, but for those of the next section, are in [reports/redesign](redesign), with their commits in their names. Those of the latest runs on one machine were not kept.
[arklab's manual](../../cmd/arklab/README.md) says how to make more, and [the first design's figures](first-design.md) are kept apart.

| Setting | |
|---|---|
| **Apart** | AMD EPYC virtual machines, with the 13 cities in 8 sites, real delays and 0.1% loss between the sites, and BBR. **Packets had 60 kB, which flatters TCP.** The load had 13 or 26 machines of its own. The limits were the defaults |
| **Together** | One virtual machine of 32 EPYC vCPUs, whose host has other tenants. Delays are `wan.json`'s: emulated, or on real packets with 0.1% loss |
| **Liars** | The workloads' 4 careless ones, but for [the attacks](#under-attack) |

## On a real network

These are the latest runs, made by an independent review at 5d46f13, and the only ones with packets of 1,500 bytes between machines. There were 13 operators of 8 cores in 8 sites, with real delays and 0.1% loss,
one shard, and 13 load machines of 4 cores. Times in this section are p99, in the units shown.

| Workload | Packets | Result |
|---|---|---|
| The crowd's claims alone, with no liars | 1,500 B | 0.94 s at 300 claimants a name, 1.7 s for lone claims, and **5.9 s at two claimants a name**, on 3 cores of 8 |
| The same with liars | 1,500 B | 1.4 s, and then **25 s**, with 14 to 36% of a class refused or unresolved |
| `crowd.json` | 1,500 B | **Void**: nine claims in ten had no outcome. The load machines were saturated too |
| A landrush with 9,000 claims a second in races of two | 60 kB | 4.6 s, and 8% of all claims refused |
| `delay`, `freeze`, `exhaust` and `steal` together, at 3,200 claims a second | 60 kB | Updates **21 s** and lookups **7 s**; 58% of lone claims refused, and **881 stolen**. Half were still refused in the 20 s after it stopped |
| 40 million names, with storms of losing claims | 60 kB | Claims 1 to 2.4 s, updates 0.5 s and lookups 0.4 s, but 1 to 2.2 s in the first minute |

In the first two rows the load machines sent 13% and 33% of requests over 50 ms late, so some of that time is the client's.

The network is not the cause. On the same machines, bare TCP with BBR carried 3.2 MB/s from each operator to each other. Large messages were late by 5 ms at the median, 130 ms at p90 and 350 ms at p99.
Small ones, on a connection of their own, were late by 50 to 130 ms at p99.

**The sections below are older, and kinder.** Between machines they all had packets of 60 kB.

## The crowd

`crowd.json` in full, apart, at c7b1b8c: 2,000 clients that stay, a quarter of the writes and 1% of the lookups from clients that connect for one operation, 20,000 claims and 300,000 lookups a second.
Each of 3 shards had 13 machines of 8 cores, and there were no standalone mirrors. Nothing was refused, unresolved or stolen. A claim that is not prepared includes its wait of 500 ms.

| | Limit | Quiet | The bell: prepared, races of 300 | Lone claims | Races of three |
|---|--:|--:|--:|--:|--:|
| Uncontested claim | 800, or 1,800 unprepared | | 684 | 1,212 | 1,204 |
| Contested claim | 1,400, or 2,000 unprepared | | 897 | | **1,475** |
| Update | 800 | 700 | 758 | 758 | 754 |
| Lookup | 450 | 311 | 444 | 354 | 379 |

![The p99 of each second through the bell](img/bell.png)

Taken apart, **some clients miss the limits**. One-shot clients took 532 for a lookup, 852 for an update and 1,499 for a claim. The worst city took 598 for a lookup and 893 for an update.

A shard's process used about 2.4 cores and 0.7 GiB, and the kernel needs nearly as much CPU again. These are all the other runs, so that is one complete run and not three:

| | Headline | |
|---|--:|---|
| The same again | 1,491 | only 2 of the load's 26 parts had reported when the run was ended |
| The same at af2d9b3 | 1,434 | 24 of 26 parts |
| With short phases | 1,458 | lookups 664 |
| Operators pinned to 4 cores | 1,835 | lookups 844 |
| Every writer one-shot, short phases, a tenth of the lookups | **6,554, void** | 2.6% of claims had no outcome, and the generator ran out of sockets |
| One shard on 6 cores | **collapsed** | it held a quarter of the crowd (1,778, with a wait of 650 ms), and tipped at 0.4. [Why](../cost-of-a-crowd.md#the-full-crowd) |

## The target, and the highest rates

Apart, at c7b1b8c, with 8 cores a machine and one run each. No claim was prepared, and no client one-shot.

| | Shards | Headline | Uncontested | Update | Lookup |
|---|--:|--:|--:|--:|--:|
| `target.json`: 40 million names, 2,000 clients, 300,000 lookups a second, 210 s | 3 | **1,311** | 1,032 | 537 | 303 |
| `landrush.json`, 13 clients | 1 | 1,376 | 1,065 | 485 | 330 |
| 40,000 lone claims a second | 1 | 1,196 | | | |
| 100,000 lone claims a second | 3 | 1,319 | | | |

With 40 million names a shard's process took 2.0 GiB and 3.4 GB of disk. The aim of 80,000 claims a second for one shard is missed: [its one loop](../cost-of-a-write.md#counting-by-the-bundle) is three quarters full at 40,000.

## On one machine

Three runs of each, in turn with [the first design](../old-against-new.md) where it is shown. A void headline had too many claims without an outcome.

| | Headline | The first design (9d29f01) |
|---|---|---|
| `landrush.json` in full, emulated, af2d9b3 | **3,654 (void), 2,490, 2,376** | 762, 717, 3,850 (void) |
| The same with phases of 4, 6 and 14 s, 36389bf | 1,720, 1,729, 2,056 | |
| `landrush.json` at 0.25, packets, 4d8c755 | 1,417, 1,393, 1,450 | 1,597, 1,663, 1,614 |
| `crowd.json` at 0.1, packets, short phases, 36389bf | 1,729, 1,843, **2,966** | |

At a quarter, over packets, every limit holds. **At the full rate the first design is three times as quick here**, and protects no claim. The machine has next to nothing idle, so its host decides how a run goes.
A write costs an operator 79 to 82 µs, against an aim of 50, and 8.5 kB between all operators, against an aim of 7.

## A blip, and overload

![The p99 of each second through a blip and through a siege](img/blip-and-siege.png)

Apart, at 0baf316, one run each.

- `blip.json` at 0.4: the limits held again about 2 s after the 5 paused operators were back.
- One shard held 30,000 writes a second. Offered 75,000, **it completed about 20,000**, where the aim is 27,000. Updates then took 1,466, and it needed about 8 s to recover, not 3.

## Under attack

The lab's [determined liars](../determined-liars.md) and a mob of 64 addresses, beside a quarter of the workloads' load. [The threat model](#where-the-timely-promises-stand) has the thefts and the stronger attacks, and [a later run](#on-a-real-network) on separate machines was far worse.

| `siege.json` | Lone claims | Refused | Contested | Updates | Lookups |
|---|--:|--:|--:|--:|--:|
| The aim | 3,000 | 0.1% | 10,000 | 2,000 | 600 |
| Apart, 36389bf, one run | 2,703 | none, but **3% in the 8 s after** | 7,111 | 1,090 | 453 |
| Together, packets, c7b1b8c, three runs | **6,300; 7,000; 19,700** | **14 to 46%** | | 1,982; 1,663; **2,654** | **729 to 1,523** |
| Together, c77dad5, once, on a busy host | **26,600** | **77%** | | **15,000** | |

Together, an honest operator took 742 to 832 MiB, against about 360 without liars. Apart it took about 1.2 GB.

**A mob alone** leaves owners their limits: updates took 383 to 573 and lookups 293 to 360, with nothing refused, in six runs together at c77dad5 and ed26652. Those had emulated delays and no packets, and
the mob attacks only 5 of the 13 operators. [The runs](../siege.md#a-mob-alone).

## Not measured

On this design: three shards with packets of 1,500 bytes between machines; anything under load since seats began to bundle and pledge in spite of a proof; five minutes on a ledger larger than memory; the curve for mirrors; and [the ordered log](../ordered-log.md) on real packets.

## Thefts and freezes

### Where the timely promises stand

**The latest run is the worst.** At 5d46f13, on separate machines of 8 cores with packets of 60 kB, the lab's `delay`, `freeze`, `exhaust` and `steal` ran together beside 3,200 claims a second. Updates took 21 s at p99 and lookups 7 s.
Of the lone claims, 58% were refused and **881 were stolen**. Half were still refused in the 20 s after the attack stopped.

The table has earlier runs of the lab's [determined liars](../determined-liars.md) and a mob of 64 addresses, for 15 to 25 s, beside a quarter or 0.4 of the workloads' load, over real TCP with world-wide delays and 0.1% loss.
*Apart*, each operator had a machine of 4 to 6 cores, and packets had 60 kB, which flatters TCP. *Together*, operators, liars and load shared 32 cores, and needed 26 of them before any attack. [The journal](../siege.md#where-it-stands) has the details.

| Attack | Apart, one run each | Together |
|---|---|---|
| `steal` and `rig` | 0 of 50,000 lone claims stolen, and 0 of 30,000 when the liars were the four nearest seats (36389bf) | None stolen in three runs (c7b1b8c), but [better thieves](#how-claims-have-been-stolen) did steal. The gang's friend won **86 to 89%** of three-way races |
| `steal` beside a mob of valid claims | 0 of 18,750 (36389bf); 3 and 47 of as many at earlier commits | not run |
| `steal` while an honest operator is paused for 5 s | 0 and **1** of 16,250, in two runs (eac62ce) | not run |
| `delay`, `freeze` and `exhaust` together | Within the limits during the attack (36389bf): updates 1.1 s at p99, lone claims 2.7 s, races 7.1 s. **3% of lone claims were refused just after it** | **Far from the limits** (c7b1b8c, three runs). Updates take 1.7 to 2.7 s, lone claims 6 to 20 s, and 14 to 46% of those are refused. On a busy host, 15 s, 27 s and 77% |
| The same, with liars who answer every bundle and vote on none (`flatter`; 6d07ce1, not run since) | Lone claims take 24 s, updates 3 s, and the victims' 6 s | Updates take 20 s |

In each run of the table checkpoints went on, and writes were quick again once the attack stopped. `siege.json` does not play `flatter`, so it is not the strongest attack known.
The lab's mob, when it has no lying seat, attacks only 5 of the 13 operators, so figures for a mob alone may flatter.

### How claims have been stolen

The low counts in that table are true only of the lab's own thieves. An independent review wrote better ones, and played them at 5d46f13 against real operators and the real client. The honest operators were idle.

| Attack | Result | Today |
|---|---|---|
| Liars delay one of a connected client's links by 250 ms | **Every claim was stolen** | Open. The head start is a timer |
| They keep notices standing for a dictionary, and claim a name when someone asks for it | **260 of 260** | Open: notices were free |
| They race the next claim of a released name | **40 of 40** | Open: such a claim has no notice |
| They complete a proof at the client's honest seats alone, which then stayed quiet | 60% and 78% of lone claims of secret names, in two runs, where the nearest seat lied; 23% over all cities; 63% from the browser | [Mended](../bugs.md#found-by-an-independent-review): 0 of 200, with the Go client |
| They do the same to an update | It waited 20 to 26 s, and lookups of the name were refused | Mended: it takes 1 s |
