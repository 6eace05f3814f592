# The old protocol against the redesign

The old protocol is 9d29f01. The redesign has lanes, bundles and notices; each section names its commit. Both were built with
`go build -o arklab ./cmd/arklab`, and run in turn, old first, three times each, with no warm-up. No run was left out.

Each comparison had a fresh virtual machine that ran nothing else: 32 vCPUs (AMD EPYC), 126 GiB, Go 1.26.8. Its host had other tenants.
All 13 operators, the clients and the network share those cores. The delays are `wan.json`'s, packets go under BBR, and the 4 liars are
the workloads' careless ones, so **nothing here measures the determined attacks that the redesign is for**.
Figures are medians, with the range of the three runs. Every run is in [reports/redesign](reports/redesign).
The history covered 1% of the names, and no run had a violation. But for the last section, the forwarder's lateness was kept only where its p99 passed 10 ms.

## The crowd, at a tenth: too much for one machine

    sudo ./arklab bench workloads/crowd.json --wan wan.json --network packets --loss 0.1 --scale 0.1 --history-share 0.01

**All six headlines are void, and both protocols were short of CPU.** The generator sent most of its 1.94 million operations over 50 ms
late, and ran out of its 18,976 sockets in every run, which by itself leaves operations unresolved. In the third pair the host withheld
665 and 474 CPU seconds, and the forwarder's p99 was 16 and 15 ms late. The table shows how each behaves when starved, and is no measure of latency.

| | old | new (254808e) |
|---|---|---|
| headline, void, s | 34.1 (30.1–51.1) | 11.2 (9.2–30.0) |
| claims without an outcome, of 120,000 | 31,549 (27,233–46,010) | 4,593 (2,155–16,793) |
| operations refused | 546,033 (101,373–784,064) | 33,938 (195–55,121) |
| operations sent late, millions | 1.62 (1.43–1.72) | 1.39 (1.24–1.46) |
| an operator's CPU for a write, µs | 709 (704–710) | 584 (555–597) |
| between operators for a write, kB | 34.9 (33.7–36.8) | 25.4 (23.3–26.8) |
| names stolen, in each run | 0, 0, 2 | 0, 0, 0 |

## The landrush, at a quarter, over packets

    sudo ./arklab bench workloads/landrush.json --wan wan.json --network packets --loss 0.1 --scale 0.25 --history-share 0.01

Both hold this load: nothing was refused, unresolved or stolen. No claim is prepared, so the redesign's times include the wait after a notice.

| ms, unless marked | old | new (fddec01) |
|---|---|---|
| **headline** | 1,786 (1,581–2,228) | 1,671 (1,671–1,737) |
| uncontested, phase 2, p50 | 369 (364–375) | 991 (991–991) |
| uncontested, phase 2, p99 | 518 (512–520) | 1,147 (1,139–1,147) |
| won among 300, p50 | 471 (463–477) | 1,073 (1,065–1,081) |
| won among 300, p99 | 1,663 (1,581–2,212) | 1,532 (1,516–1,540) |
| won among 3, p50 | 651 (635–655) | 1,221 (1,196–1,245) |
| won among 3, p99 | 1,540 (1,393–1,770) | 1,655 (1,647–1,712) |
| update, p99 | 582 (545–635) | 524 (520–528) |
| lookup, phase 1, p99 | 528 (504–541) | 514 (510–532) |
| an operator's CPU for a write, µs | 244 (242–246) | 283 (279–283) |
| between operators for a write, kB | 22.0 (22.0–23.0) | 11.1 (11.0–11.3) |

**The headline shows no gain:** the new median lies inside the old range, though it varies less. **The redesign loses** about 0.6 s on the
median claim of every class, and more than doubles an uncontested claim's p99. It costs 16% more of an operator's CPU, and convicted two of the liars where
the old protocol convicted three, [by its accomplices' carelessness](steady.md#convicting-a-two-faced-batch). It halves the traffic between operators, and updates are a little faster.

## The old benchmark: the whole landrush, with emulated delays

    ./arklab bench workloads/landrush.json --wan wan.json --trusted 0.0.0.0/0 --history-share 0.01

| ms, unless marked | old | new (34da827) |
|---|---|---|
| **headline** | 762 (627–1,172) | 9,372 (7,176–9,699) |
| won among 300 (phase 1), p99 | 598 (483–602) | 1,491 (1,450–1,507) |
| uncontested, phase 2, p50 | 399 (391–465) | 1,917 (1,794–2,007) |
| uncontested, phase 2, p99 | 475 (459–668) | 6,422 (5,767–6,848) |
| update, p99 | 442 (379–465) | 418 (412–426) |
| lookup, phase 2, p99 | 320 (317–338) | 1,802 (1,360–2,056) |
| cores busy, operators | 19.2 (19.0–20.7) | 21.8 (21.8–21.8) |
| an operator's CPU for a write, µs | 74 (74–81) | 89 (89–89) |
| between operators for a write, kB | 15.0 (14.8–15.1) | 7.3 (7.1–7.4) |
| names stolen, in each run | 0, 0, 0 | **3**, 0, 0 |

**The redesign loses here, by twelve times.** The old protocol holds the full rate on 32 cores, and the new one does not. It keeps up with the first
phase, at 2.5 times the old p99, and falls behind in the other two, where most claims are for different names. Nothing was refused or unresolved.
A write costs 20% more CPU and the machine was nearly full, which is the likely cause; no profile was taken. In one run the careless liars
**stole three names**, so notices did not protect every claim under this load.

## The crowd, at 3%, on a busy host

The first command again, with `--scale 0.03`. Every claim had an outcome, but **the host withheld 370 to 550 CPU seconds in every run**, and the
generator was late with both protocols. The gain is therefore under a shortage of CPU, and may be much smaller on a quiet machine.

| ms, unless marked | old | new (48d0c27) |
|---|---|---|
| **headline** | 6,783 (6,750–11,010) | 2,130 (2,089–2,343) |
| prepared claims, p99 | 6,750 (3,818–11,010) | 1,057 (942–1,304) |
| other claims, p99 | 5,079 (4,293–6,783) | 2,130 (2,089–2,343) |
| update in the quiet first phase, p50 | 313 (313–320) | 420 (397–422) |
| operations sent late, thousands | 278 (258–312) | 63 (39–72) |
| an operator's CPU for a write, µs | 1,512 (1,499–1,519) | 1,624 (1,564–1,710) |
| names stolen, in each run | 0, 2, 0 | 0, 0, 0 |

## The old benchmark, again

The third command, after [the work on a write's cost](cost-of-a-write.md). The default wait is now 500 ms.

| | old | new (af2d9b3) |
|---|---|---|
| **headline**, each run, ms | 762; 717; 3,850 (void) | 3,654 (void: 3% of claims refused); 2,490; 2,376 |
| an operator's CPU for a write, µs | | 79 to 82 |
| between operators for a write, kB | | 8.5 |

**The redesign still loses here, by about three times**, and not twelve. Half a second of that is the wait, and the rest is the phase of three-way races on a full machine. One old run collapsed too, so neither has much to spare.
With [machines of their own](reports/second-core.md#the-target-and-the-highest-rates) the same workload takes 1,376 ms.

## The landrush over packets, again

The second command. Nothing was refused or unresolved. Each cell has the three runs, and the worst phase of each.

| ms, unless marked | old | new (4d8c755) |
|---|---|---|
| **headline** | 1,597; 1,663; 1,614 | 1,417; 1,393; 1,450 |
| uncontested, p99 | 561; 537; 537 | 995; 983; 991 |
| update, p99 | 557; 586; 614 | 516; 524; 504 |
| lookup, p99 | 573; 676; 528 | 352; 354; 340 |
| an operator's CPU for a write, µs | 230; 237; 234 | 219; 219; 220 |
| between operators for a write, kB | 21.3; 22.3; 21.9 | 10.9; 10.7; 10.9 |
| names stolen | 1; 0; 0 | 0; 0; 0 |

Here the redesign's headline is now 12% lower, wait included, and outside the old range. An uncontested claim still takes 0.45 s longer.
