# Protocol 4 against the previous release, timed in turn

Commits after 691265f4 on this page are of a branch that was not merged. Its fixes of bugs are in the registry, and its changes for speed are [set aside](../experiments/set-aside/README.md).

Single runs on shared machines vary too much to show a gain. So the previous release, db7e27c (*old*), and b7057daf (*new*) took turns on one machine, old first, three times each, with no warm-up. No run was left out or repeated.

Beside careless liars, the new code's claims had a lower p99 in every phase of every run. In the crowd it refused nothing, where the old code refused up to 45% of one kind of request. Updates showed no clear change.
**The runs beside bad leaders were short of processors, and settle nothing about latency.** In one of them the new code refused 76%.

## Method

There were three fresh virtual machines of 32 AMD EPYC cores and 128 GiB: one for `claims.json` and `crowd.json`, one for `bad-leader.json`, and one for CometBFT. Each ran nothing else, but its host had other tenants. The 13 operators, the clients and the emulated network shared its cores.

With the two commits checked out in `old/` and `new/`, run this in each:

    CGO_ENABLED=0 go build -o arklab ./cmd/arklab
    w=claims s=0.06    # or crowd and 0.04, or bad-leader and 0.05
    sudo ./arklab bench ../new/workloads/$w.json --scale $s --lanes $s --floods $s \
        --wan wan.json --network packets --loss 0.1 --report r.json    # in new/, add --submit
    ../new/arklab verdict $w=r.json

The tables give the p99 of each phase in turn, in milliseconds, for the worst class of each kind. A p99 covers only the requests that completed. *Popular* means updates and lookups of the 16 most popular names. *Refused* is the share of claims, updates or lookups, whichever was worst, and we did not keep which it was. *Withheld* is how many processor seconds the machine waited for its host.
No run had a violation, an error or a stolen name.

## Why the two are not quite comparable

- **Each commit has its own default lanes.** Before scaling, the old ones carry 4 MB/s of claims and 0.5 of updates, and the new ones 5 and 1.5. Wider lanes leave more room, and also let liars send more.
- **Each has its own liars, load generator and client,** because the protocols differ. The workload files and the delays are the same.
- **Only the new code has `--submit`.** It was used so that overload shows as refusals. The new `Client.Claim`, which waits an overload out, was not timed.
- **The rates are 4 to 6% of the workloads' own,** so that one machine can carry everything. The scales were fixed before the first run. [The full rates](the-whole-target.md) need separate machines.

## claims.json: 1,200 claims a second, beside four careless liars

| Run | Claims | Updates | Lookups | Popular | Operators' cores | Withheld, with the crowd's run |
|---|---|---|---|---|--:|--:|
| old 1 | 1343, 1483, 1376, 1368 | 471, 507, 414, 448 | 309, 317, 380, 303 | 455, 329, 380, 298 | 13.06 | 301 |
| new 1 | 942, 1008, 934, 942 | 494, 509, 358, 398 | 291, 362, 370, 379 | 494, 362, 294, 331 | 12.71 | 142 |
| old 2 | 1458, 1425, 1376, 1360 | 471, 499, 365, 398 | 303, 369, 381, 322 | 465, 369, 381, 307 | 12.17 | 37 |
| new 2 | 909, 1020, 934, 946 | 462, 494, 373, 453 | 296, 362, 295, 302 | 462, 362, 290, 302 | 12.39 | 16 |
| old 3 | 1417, 1442, 1376, 1376 | 514, 501, 360, 430 | 352, 406, 336, 310 | 501, 369, 309, 280 | 12.26 | 31 |
| new 3 | 926, 1004, 938, 979 | 489, 499, 368, 396 | 295, 375, 311, 503 | 488, 368, 295, 285 | 12.36 | 26 |

Nothing was refused or unresolved. The claims' worst phase fell from a median of 1458 ms to 1008, on about as many cores. A phase has at most 7 updates and 72 lookups, so their p99 is simply the slowest one.

## crowd.json: 800 claims, 40 updates and 12,000 lookups a second, beside four careless liars

The first phase has no claims.

| Run | Claims | Updates | Lookups | Popular | Refused, % | Operators' cores |
|---|---|---|---|---|---|--:|
| old 1 | 2277, 1393, 1393 | 965, 635, 545, 532 | 381, 2736, 2785, 2834 | 371, 2720, 2802, 2834 | 0, 34.88, 44.78, 41.89 | 11.64 |
| new 1 | 1319, 930, 934 | 496, 541, 516, 516 | 375, 340, 328, 330 | 362, 517, 518, 513 | 0 | 12.85 |
| old 2 | 2130, 1393, 1376 | 507, 2064, 518, 520 | 379, 2736, 2867, 2884 | 340, 2720, 2867, 2867 | 0, 35.58, 43.21, 41.91 | 12.33 |
| new 2 | 1278, 926, 934 | 523, 522, 518, 514 | 381, 326, 328, 328 | 371, 520, 534, 502 | 0 | 13.15 |
| old 3 | 2097, 1368, 1376 | 496, 528, 518, 532 | 383, 2753, 2851, 2867 | 381, 2769, 2867, 2867 | 0, 36.19, 43.87, 41.63 | 12.37 |
| new 3 | 1409, 934, 930 | 1064, 518, 518, 528 | 362, 326, 324, 328 | 328, 506, 510, 714 | 0 | 13.37 |

Nothing was unresolved. In the first old run the load sent 1.0% of its requests over 50 ms late.
**In the phase in which the rush begins, the new code missed the aim of 1.1 s in all three runs.** Its operators used about one core more in all, while refusing nothing.

## bad-leader.json: 1,000 claims, 100 updates and 1,500 lookups a second, beside four determined liars

The attack begins with the second phase.

| Run | Claims | Updates | Lookups | Popular | Refused, % | Unresolved |
|---|---|---|---|---|---|---|
| old 1 | 3162, 12648, 12583 | 389, 8782, 11010 | 289, 893, 991 | 355, 7315, 10151 | 0.09, 73.38, 74.26 | 0 |
| new 1 | 1901, 9830, 11731 | 655, 4358, 3703 | 481, 2212, 1540 | 566, 7045, 3637 | 0, 18.28, 76.25 | 0 |
| old 2 | 3162, 19792, 25297 | 1044, 12124, 18874 | 696, 3129, 9241 | 972, 12571, 18738 | 0.09, 65.79, 83.27 | 0, 3, 1546 |
| new 2 | 2769, 11600, 12059 | 721, 3473, 3129 | 631, 1475, 2163 | 697, 3305, 4293 | 0, 4.73, 47.20 | 0 |
| old 3 | 2425, 17021, 7733 | 610, 9503, 9306 | 469, 2376, 668 | 648, 8938, 9431 | 0.21, 88.18, 38.04 | 0 |
| new 3 | 2015, 4489, 5669 | 391, 2966, 3260 | 301, 659, 1729 | 414, 3161, 3998 | 0, 0, 1.71 | 0 |

This machine's host withheld 4 to 14 cores on average, and the load was late in every run:

| Run | Withheld | Sent over 50 ms late, % | p99 of the forwarder's lateness, ms | Operators' cores | Views | Epochs |
|---|--:|--:|--:|--:|--:|--:|
| old 1 | 347 | 3.2 | 9.5 | 12.99 | 0 | 9 |
| new 1 | 1086 | 27.3 | 43.5 | 9.28 | 11 | 3 |
| old 2 | 1003 | 46.4 | 35.6 | 8.35 | 4 | 7 |
| new 2 | 878 | 18.0 | 30.5 | 10.17 | 7 | 3 |
| old 3 | 684 | 5.6 | 11.3 | 10.77 | 4 | 8 |
| new 3 | 572 | 2.9 | 6.3 | 13.26 | 5 | 3 |

In the second old run the generator also ran out of sockets, which failed 13,975 connections and one-shot operations. That alone can leave operations unresolved.

The new code's refusals rose with what the host withheld, and in each run they rose as the attack went on. We did not find out why. The old code refused 74% even in the run that lost the least.
The clearest difference is in updates, whose worst phase took 3.3 to 4.4 s against 9.5 to 19 s. [The runs on separate machines](beside-determined-liars.md#the-whole-workloads) are the better guide to this workload.

## CometBFT on claims.json

This is [the ordered log](ordered-log.md) as of b7057daf. Its two settings took turns with each other, and not with the registry.

    (cd experiments/cometbft && CGO_ENABLED=0 go build -o ../../cometbft .)
    sudo ./cometbft bench workloads/claims.json --wan wan.json --network packets --loss 0.1 --scale 0.06    # and with --silent 1,4,7,10

| The claims' p99 in the worst phase, ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| All 13 operators honest | 720 | 935 | 694 |
| Four silent | 1380 | 1320 | 1296 |

No run had a violation, an unresolved write or a late load, and the host withheld under 10 processor seconds from each pair.
The log has the easier job: it seals no claims, serves no lookups, and its faulty operators only keep silent. Beside four of those it was slower than the new code was beside four careless liars, and faster than the old code. The registry was not run here without liars.
