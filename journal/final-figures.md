# The final figures on one machine

[The manual](../docs/performance.md) has the commands and the ranges. This page has each run, in the order in which they ran. No run was left out or repeated.
Each group had a fresh virtual machine of 32 cores (AMD EPYC, family 25, model 1) that ran nothing else, though its host had other tenants. There was no warm-up.

## Beside 95d457b7

*Old* is 95d457b7 and *new* is ce0833b0. A cell has the p99 of each phase in ms. No run had a violation or a stolen name. Nothing was refused but where a row says so.

| Run | Claims | Updates | Lookups | Notes |
|---|---|---|---|---|
| `claims`, old 1 | 934, 1237, 938, 1139 | 470, 512, 454, 345 | 425, 362, 367, 361 | |
| new 1 | 1139, 1163, 1057, 1081 | 472, 551, 677, 343 | 464, 382, 370, 370 | |
| old 2 | 930, 1221, 934, 1147 | 525, 509, 440, 356 | 438, 359, 373, 431 | |
| new 2 | 1180, 1171, 1049, 1073 | 532, 529, 673, 353 | 290, 323, 368, 402 | |
| old 3 | 954, 1212, 938, 1155 | 512, 501, 445, 351 | 290, 308, 307, 368 | |
| new 3 | 1212, 1155, 1044, 1057 | 474, 543, 450, 352 | 426, 328, 380, 367 | |
| `bad-leader`, old 1 | 2834, 5145, 3211 | 348, 2982, 1745 | 291, 877, 446 | the host withheld 49 processor seconds |
| new 1 | 1393, 1925, 1417 | 391, 1036, 885 | 293, 635, 379 | 1 view ended |
| old 2 | 2359, 7864, 3195 | 352, 5079, 1974 | 287, 799, 393 | 4 views |
| new 2 | 1491, 1974, 1516 | 371, 1065, 905 | 295, 635, 385 | 1 view |
| old 3 | 2769, 4784, 3310 | 365, 2703, 1638 | 289, 795, 424 | |
| new 3 | 1434, 1933, 1466 | 373, 1090, 950 | 295, 639, 383 | 1 view |
| `siege`, old 1 | 2089, 11272, 2605, 1012 | 344, 2671, 537, 745 | 293, 1712, 528, 289 | 1 view; 15 withheld |
| new 1 | 2998, 5046, 2507, 1020 | 365, 2523, 602, 510 | 301, 2007, 500, 289 | |
| old 2 | 2097, 13173, 2376, 979 | 344, 2195, 506, 651 | 293, 1778, 371, 287 | |
| new 2 | 2785, 5276, 2376, 1044 | 371, 2474, 475, 506 | 307, 2048, 508, 289 | |
| old 3 | 1835, 12321, 2720, 991 | 360, 2392, 522, 692 | 293, 1769, 377, 293 | 2 calls had no outcome |
| new 3 | 2785, 4915, 2753, 1016 | 360, 2556, 451, 489 | 297, 2032, 465, 289 | |
| Outside the thieves' cities, old 1 | 2327, 7799, 1122, 1057 | 356, 2343, 471, 668 | 289, 408, 287, 289 | |
| new 1 | 1155, 3654, 2343, 1024 | 362, 602, 508, 516 | 297, 356, 291, 293 | |
| old 2 | 1892, 8028, 1335, 971 | 354, 1638, 489, 651 | 291, 365, 291, 287 | |
| new 2 | 872, 3637, 1778, 1057 | 371, 528, 475, 479 | 301, 379, 295, 291 | |
| old 3 | 1786, 7242, 1376, 975 | 360, 1901, 459, 610 | 289, 371, 287, 285 | |
| new 3 | 1130, 3523, 2802, 1032 | 360, 582, 461, 489 | 293, 358, 291, 291 | |
| `leader`, old 1 | 2343, 2294, 1081 | 350, 414, 684 | 283, 276, 285 | the wiped one voted after 3.0 s; 47 withheld |
| new 1 | 999, 918, 770 | 356, 375, 352 | 295, 293, 289 | 4.1 s; 14 withheld |
| old 2 | 2277, 2212, 1114 | 342, 397, 664 | 279, 287, 283 | 2.6 s |
| new 2 | 1065, 1020, 745 | 340, 399, 352 | 291, 293, 289 | 4.3 s |
| old 3 | 2261, 2195, 1044 | 342, 403, 655 | 272, 287, 287 | 2.6 s |
| new 3 | 1049, 967, 750 | 348, 371, 350 | 291, 291, 289 | 5.0 s |
| `readers`, old | 930, 1090, 1368 | 490, 2073, 946 | 393, 393, 2376 | 29.5% of the last phase's lookups refused |
| new | 1073, 1516, 1417 | 491, 709, 643 | 385, 457, 2392 | 47.4% |
| `blip`, old | 5800, 8454, 1044 | 5177, 5374, 461 | 274, 6750, 346 | 4, 3,482 and 0 writes refused |
| new | 5603, 7242, 1012 | 5177, 5210, 317 | 297, 6685, 356 | 1, 3,505 and 0 |

A request belongs to the phase in which it was sent. So the first phase of `bad-leader`, `siege`, `leader` and `blip` has requests that the attack or fault caught, and is no measure of a calm registry. A phase of `claims` has about six updates.
`overload`, `opening`, `heist` and `bad-neighbours` were not run, for lack of time.

## Beside the first version and CometBFT

| The claims' p99 in each phase, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 7a9a2b4 | 416, 334, 481 | 416, 334, 481 | 492, 334, 481 |
| CometBFT | 1098, 1156, 1143 | 1095, 1153, 1133 | 1095, 1143, 1129 |
| ce0833b0 | 1155, 1004, 1016 | 1114, 1008, 1016 | 1130, 1012, 1012 |

The rate was a quarter of the landrush's, so that the machine was short of cores for none of the three. So this says nothing of the highest rate of each. The first version has neither packets nor a crowd of clients, which is why the delays were emulated.

## Processor time

| µs | Quiet, c11ea716 | Busy and family 26, 50f4108f | The same with `vector_curves` |
|---|---|---|---|
| A known client's claim (`regular`) | 48.8, 39.3, 41.0 | 43.2, 41.6, 39.8, 40.6 | 30.8, 31.6, 32.2, 30.5 |
| A hostile claim (`spoiler`) | 110, 104, 101 | 109, 114, 107, 108 | 44.3, 44.1, 44.2, 43.5 |
| An update | 90.5, 74.7, 65.6 | 99, 106, 101, 88 | 80.3, 75.0, 80.4, 74.8 |
| A lookup at a mirror | 13.4, 13.2, 12.4 | | |
| At its busy readers | 31.5, 29.5, 28.5 | | |
| At a mirror of light readers | 125, 124, 119 | | |
| At those readers | 465, 488, 460 | | |

| DNS | Answers a second | µs for each |
|---|---|---|
| One core, 50f4108f | 34,480; 40,566; 30,912 | 28.7, 24.5, 29.5 |
| Knot, in turn with that | 99,103; 119,891; 112,812 | 9.9, 8.2, 8.8 |
| 8 cores, c11ea716 | 288,382; 296,906; 291,856 | 25.1, 24.8, 25.5 |

## What went wrong, and what is open

- **A ledger of 200 million names was not opened.** It should take about 67 GB, and 77 were free. But its import had written only 21 GB when our limit of 330 s ended it.
- **That import ran beside the DNS gateway of one core**, which waits mostly for memory. So we cannot say how much of the fall from 47,000 answers is the code's. Three earlier runs were cut off by a limit of 140 s, and gave no figure.
- **The registrar's writes had a starved machine.** Its host withheld 420, 131 and 171 processor seconds in three rounds of about 90 s. The slowest writes are mostly of the first.
- **Lookups with delays are slower than the manual used to say.** On two busy cores, one after the other, Go's `LookupAll` of one name took 0.17 to 0.22 s at 95d457b7 and 0.36 to 0.54 s in this release. That fits one more round trip, which `LookupAllPrivately` always took. The same trial with 10,000 names ran out of time for both. We did not find why those take 1.2 s, nor why RDAP is slower.

## Figures that were not measured again

These are the manual's tables as they stood at f857d8a9. All are of builds before this release's last. The pages that they link to say more of each, and `git log -S` on the manual finds the commit that brought a figure in.

### On one machine

One AMD EPYC virtual machine carried all that each row needed, mostly beside other work. These figures say little about a real deployment. [dns.md](../docs/dns.md#speed) has those of the DNS gateway.

| What was measured | Command | Cores | Runs | Result |
|---|---|--:|--:|---|
| From a restart of all operators to the first fresh lookup | `ark dev` | 4 | 10 | 1.0 to 1.5 s |
| The slowest claim while all 13 restart in turn, under 50 claims, 50 updates and 500 lookups a second, with no delays | `ark dev` | 4 | 2 | 0.54 and 0.34 s, against 0.36 s with no restart. Nothing failed. |
| A rush beside readers who overfill the operators' links | `arklab bench workloads/readers.json --wan wan.json --network packets --loss 0.1 --scale 0.05 --lanes 0.05 --link 6` | 32 | 2 | The claims' p99 was 1.07 and 1.24 s. 12% and 15% of lookups were refused, and 1.3% and 0.4% of those refusals took over 1 s. |
| Recovery from twice the load that the rules allow, and from five operators' pause of 5 s | The same with `overload.json` and `blip.json`, `--submit` and no `--link` | 32 | 1 | 4 and 5 s. Of the writes that were refused, 10% and 74% were told so after more than 1 s. |
| Opening a ledger of 40 million names, with its files cached | [the ledger's `size_test.go`](images-of-the-tree.md#outlines) | 6 | 3 | 2.2 to 3.5 s and 0.9 GB of memory. Reads are slower for 7 s more. |
| The same with 160 million names | the same | 8 | 3 | 7.0 to 7.7 s and 2.9 GB. Reads are slower for 23 s more. |
| One of 13 operators, with 4 million names of one version each, whose peers serve 125 MB/s in all | `go test ./cmd/ark -run - -bench Return -benchtime 1x -v -seats 13 -names 4000000 -versions 1` | 32 | 3 | It voted 1.0 to 1.1 s after a restart, and 11.0 s after a wipe. It held 0.5 and 0.6 GB. |
| The same with [ten versions each](../docs/history.md) | the same, with `-versions 10.19` and `10.13` | 32 | 6 | 0.9 to 1.1 s, and 12.0 to 14.4 s, by the age of the base. It held 0.5 to 0.7 GB. |
| The same with 40 million names of one version | the same, with `-names 40000000` | 32 | 3 | 3.5 to 4.5 s, and 87 s, of which the link needs 83. It held 0.8 and 0.9 GB. |
| A signed transfer of a zone of a million names, and its export | [bench.sh](zone-speed.md) | 6, shared | | 0.6 to 0.7 s; 4.5 to 6.1 s at first, and then 1.6 to 1.7 s |

### A registrar's jobs

These are the seconds that one job takes for so many names, each with two NS records. The client, 13 operators and their mirrors shared one disk and 6 or 8 cores of an AMD EPYC, with the default limits and no other load.

| Job | 1 | 10,000 | 100,000 | With world-wide delays: 1 | 10,000 | 100,000 |
|---|--:|--:|--:|--:|--:|--:|
| `ark bulk claim` | 0.07 | 2.8 to 14 | 32 to 50 | 0.57 to 1.1 | 5.3 to 15 | 46 to 60 |
| `ark bulk set` | 0.04 | 4.5 to 8.6 | 39 | 0.50 | 7.1 to 9.4 | 43 |
| `ark bulk transfer` | 0.05 | 4.4 to 9.3 | 34 | 0.44 | 7.9 to 11 | 41 |
| Any of those three in Go, which stores nothing | 0.02 to 0.04 | 2.1 to 5.8 | | 0.39 to 0.55 | 4.7 to 9.5 | |
| `ark bulk set` of a manager's `$INCLUDE` line | 0.04 | 4.2 to 5.2 | 38 to 40 | 0.56 | 6.2 to 6.8 | 44 to 56 |
| `ark bulk lookup` | 0.02 | 0.23 | 1.5 | 0.19 | 0.52 | 3.2 |
| The same from a new home, which asks privately first | 0.03 | 0.28 | 2.2 | 0.36 | 0.80 | 4.1 |
| `ark list` | 0.02 | 0.23 | 1.7 | 0.20 | 0.56 | 3.1 |
| `ark list --key --quick` from a new home, through a mirror beside it | 0.03 | 0.23 | 2.1 | 0.83 | 1.1 | 4.1 |
| `ark available`, for free names | 0.02 | 0.05 | 0.37 | 0.21 | 0.29 | 0.71 |
| `ark watch`: its start | 0.02 | 0.21 | 1.8 | 0.33 | 0.63 | 3.5 |
| `ark watch --every 250ms`: from a write to its report through the feed | 0.28 | 0.28 | 0.28 | 1.2 | 1.2 | 1.2 |
| EPP `check`, over up to 2,000 sessions | 0.004 | 0.68 | 4.6 | 0.16 | 1.4 | 12 |
| EPP `create` | 0.05 | 5.7 | 54 | 0.53 | 6.2 | 63 |
| EPP `update` | 0.03 | 5.3 | 46 | 0.37 | 6.7 | 59 |
| EPP `info` | 0.005 | 1.0 | 9.1 | 0.16 | 1.9 | 14 |
| Go's `LookupAll` | 0.005 | 0.17 | 1.3 | 0.17 | 0.48 | 2.6 |
| Go's `LookupAllPrivately` | 0.009 | 0.13 | 1.1 | 0.32 | 0.68 | 2.8 |
| JavaScript's `lookupAll`, through a mirror beside it | 0.39 | 3.3 | 28 | 0.72 | 3.3 | 22 |
| Python's `lookup_all` | 0.15 | 2.1 | 18 | 0.63 | 2.0 | 18 |

Go's lookups, and the commands' lookups and lists, are medians of three runs. On a busy host the worst run took four times as long. A range covers several runs, and any other figure is from one.
Beside the Go library in the same run, 10,000 bulk writes mostly took 1.3 to 2.9 times as long, and 0.9 to 1.4 times with delays. Much of that is competition for the cores: see the next table.
The registry held few names besides the job's, and none for the largest `check`. Hiding a name costs more in a larger one, up to 15 kB.

    workloads/registrar.sh 10000 'writes|reads|manager|go|libraries|epp'    # for the delays, add --wan wan.json --network packets

With 32 cores for all of them, 10,000 names take these seconds on loopback. Writes were run three times, and lookups nine.

| Job | `ark bulk` | The Go library | Ratio of the medians |
|---|--:|--:|--:|
| `claim` | 1.4 to 1.9 | 1.4 to 1.5 | 1.0 |
| `set` | 1.8 to 2.4 | 1.6 to 1.8 | 1.2 |
| `transfer` | 1.8 to 2.5 | 1.6 to 2.1 | 1.1 |
| `lookup` | 0.19 to 0.33 | 0.16 to 0.20 | 1.3 |
| `lookup` from a new home | 0.27 to 0.48 | 0.16 to 0.20 | 1.8 |

### Gateways

These are the seconds that each job takes for so many names or records. The benchmark sends what the tool would, and is not the tool. A name holds 100 records, so 10,000 are in 100 names.

| Job | 1 | 10,000 | With world-wide delays: 1 | 100 |
|---|--:|--:|--:|--:|
| dnscontrol: a transfer and one update for each name | 0.03 | 10 | 0.53 | 0.54 |
| OpenTofu's `apply`: an update and a query for each record, ten at a time | 0.04 | 259 | 0.54 | 6.8 |
| OpenTofu's `plan`: a query for each record, ten at a time | 0.003 | 21 | 0.15 | 1.6 |
| `ark zone serve`, from its start to its first full transfer | 0.07 | 0.48 | 0.89 | 0.93 |
| A later full transfer | 0.001 | 0.15 | 0.002 | 0.004 |
| RDAP, from one address, which may make 500 requests a second | 0.007 | 22 | 0.29 | 0.46 |
| A nightly sync: an EPP session and an `info` for each domain in turn | 0.02 | not measured | 0.17 | 15 |

With those delays one dynamic update takes 0.38 s, and thirty at once 0.54 s. The column for 10,000 has single runs on 6 very busy cores. The others are medians of three runs on 32 cores of an AMD EPYC, which three registries shared.

    workloads/registrar.sh 100 'epp|gateways' --wan wan.json --network packets

### Browsing

These ran on 6 cores of a busy AMD EPYC, with curl and nginx on loopback. [The journal](browsing.md#speed) has every range.

| Through `ark browse` | Result |
|---|---|
| A first connection, beside four liars with the delays of wan.json | 156 ms at the median of 21, against 9 ms directly. One lookup through `ark dns` took 176 ms. |
| A download of 1 GiB | 690 to 865 MB/s in ten runs, which was 0.64 to 0.85 of the direct speed |

An alias into another name takes a second lookup, and so does a manager. `go test ./internal/gateway/browse -run - -bench Download` compares the two ways in one process.

### What each resource buys

These figures are for one shard, and for ordinary writes. [sizing.md](../docs/sizing.md) turns them into machines, and allows for hostile ones.

| Resource | Buys | Source |
|---|---|---|
| About 100 µs of an operator's processor | a claim at 20,000 a second, with all fixed costs | separate machines |
| 45 µs, and 8.8 kB between operators | one more claim | [one machine](the-loop.md#bytes-and-processors) |
| 84 µs, and 4.3 kB between operators | one more update | the same |
| 9.6 kB between operators, and 5.4 more under an allowance | a claim at 20,000 a second, with all fixed costs. An update takes 4.7 kB | [single simulated runs](bytes-by-message.md) |
| 693 to 728 bytes of a mirror's answers, or 920 to 947 beside writes | a steady reader's lookup among a million names | [one run](bytes-by-message.md#a-lookup) |
| 14 µs of a mirror's processor and 31 of the readers', or 129 and 480 if each ask has one name | a lookup among a million names, at 20,000 or 4,000 a second | [lookup-cost.sh](../workloads/lookup-cost.sh), medians of [three runs](lookups-at-half.md) |
| A tenth to a third of a mirror's core, and 51 bytes of disk a name | its index of keys, at 20,000 claims a second | [benchmarks](index-of-keys.md#measurements) |
| 450 bytes of disk | one version of a name, for ever | an earlier build |
| A sixth of a core | an idle `ark dev`, with its 13 operators and their mirrors | [an earlier build](at-rest.md) |

Latency comes from distance, and not from processors: a claim waits for seven messages between operators. Beside four silent liars every honest operator is needed, so the slowest one sets both the latency and the rate.
