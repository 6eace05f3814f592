# The first design's figures

**All that follows is of the design with a panel and receipts, up to 9d29f01**, long before the bugs of d98578b were fixed. [performance.md](third-core.md) has the present design's. Latencies are in milliseconds.

## What these figures leave out

The figures in the later sections had three things in their favour, and a review of 05ae98e found that they fail without any one. The figures
in this section are the review's, mostly of single runs, and their reports are not kept here.

**The network had delays, and no packets.** Over the kernel's TCP (BBR), with the same liars, the headline is several times as long.

| Headline p99 | Emulated delays | Real TCP |
|---|---|---|
| `landrush.json` at 0.25, one machine, 0.1% loss | 502, 498, 498 | **1,819, 1,892, 1,802** |
| `landrush.json` in full, 4 cores an operator, 8 sites, packets of 60 kB | not run | **3,555, 2,556**; 2,179 at 0.5% loss; 2,310 with cubic at 0.1% |
| A landrush of 210 s with 300,000 lookups a second, the same machines | 680, none refused | **7,897** |

The worst seconds follow a jump in load. The last run collapsed for 55 s: after the load had fallen to 6,000 claims a second it still refused 87% of
claims, 38% of updates and 15% of lookups. With 40 million names, readers whose near operator lied had up to 76% of their lookups refused for minutes,
since one TCP connection with the usual buffers cannot carry 23,000 answers a second across an ocean.

**There were 13 clients**, connected beforehand and exempt from the limits for one source. Each shared its connections and its checked signatures among
thousands of operations a second. For separate clients under the default limits:

- 5,000 idle clients cause 4,500 handshakes a second, as operators evict them. With the limit scaled down 100 times, the equivalent of 20,000 clients
  completed 0 claims of 80. Of 100 users behind one address, 40% were refused.
- A claim by a new client takes 1.0 s, or 1.6 s with 4 operators silent, and costs 78 kB, and 540 µs more at each operator.
- A lookup by a new client, among liars, has a p99 of 1.2 s. A lone reader's answer is 3.3 kB, not the 866 bytes below. A mirror stops at 4,450 HTTP requests a second.

The benchmark now has such a crowd, and [its own runs](../crowds.md) agree: the p99 of 100 claims a second is 315 ms among 3,000 connected clients, and 28 s among 6,000.

**The liars were weak.** Most were convicted within a second and were then only silent, and each tried at most 20 thefts a second. Liars who leave
no evidence can [freeze names, stall every write and steal claims](../determined-liars.md).

The benchmark now has all three, and [its reports](../before-the-redesign.md) are kept.

## On one machine

Thirteen operators (each also a mirror), their liars, the delays and the load share one virtual machine: 32 vCPUs of an Intel Xeon
(model 207) and 126 GiB.

All at 2b6dcc1, and at full rate. No run had a violation, or anything refused or unresolved. A figure is
the p99 of the worst phase.

| Workload | Lookup (limit 400) | Uncontested, update (600) | Contested (2,000) | Slowest (10,000) |
|---|---|---|---|---|
| `landrush.json`, run 1 | 342 | **971** | 1,450 | 5,030 |
| run 2 | 336 | 590 | 770 | 911 |
| run 3 | 320 | 477 | 635 | 1,043 |
| `steady.json` | 311 | 342 | | 679 |
| `catch-up.json` (3 liars) | 326 | 334 | | 638 |
| `smoke.json` | 367 | 451 | 416 | 905 |
| `smoke.json` without delays | 10 | 51 | 49 | 237 |

So the headline is **635, 770 and 1,450 ms** here, and one run of the three missed the limit for uncontested claims. We calculate about 570
for the network's share with 4 operators silent; that is no floor. The review's four runs on a Xeon gave 623, 594, and twice about 2,700 with a fifth of a phase refused.

- `catch-up.json`: the wiped operator voted again after 6.7 s, which is 300,000 names a second. It fetched 522 MB for a state of about 520, and the
  p99 of lookups rose 1.07 times over the phase. The disk holds 263 bytes a name.
- `faults.json`: no violation, nothing refused or unresolved, and every honest operator at the same root. The slowest operation, which
  waited out a partition, took 7.4 s.
- An operator with 2 million names restarts and votes in 1.3 s (d3422e2). The tree takes 104 bytes of memory a name, and a quarter more as
  headroom. Above that is a fixed base of about 0.4 GiB, or 1.1 GiB for an operator that reserves memory for a landrush.

**The margin is thin.** The landrush keeps about 26 of the 32 cores busy in its heavy phases. When the host has less to give,
latency rises, as in run 1; then writes are shed, and the p99 of the rest is about 3 s, as in the first comparison below.

### Against the baseline

`landrush.json` in full, [the baseline](../baseline.md) and the new code in turn, on a 32-vCPU AMD EPYC virtual machine that ran nothing
else. We did it twice, because the first time its host was short of CPU: our vCPUs waited 130 to 890 s a run, against 1 to 18 the second time. The reports of these runs were not kept.

| Host | Commit | Headline p99 of each run | Refused, of 6,010,000 | Unresolved |
|---|---|---|---|---|
| short of CPU | 7a9a2b4 | 10,945; 27,394; 26,956 | 5,023,133; 4,260,957; 3,277,528 | 38,135; 53,060; 55,610 |
| | af1dc12 | **3,457; 2,736; 2,671** | **404,213; 201,970; 168,944** | 0 |
| not | 7a9a2b4 | 11,338; 23,285; 20,447 | 3,177,424; 541,285; 541,169 | 59,221; 3,440; 12,162 |
| | fb82efc (the code of 2b6dcc1) | **623; 680; 606** | 0 | 0 |

The baseline's percentiles flatter it, since they leave out all that it never completed. In four of its six runs the checker also reported violations
(14 to 1,157). We kept only the count; a saved name that cannot be read back in time is one. The new code had none.

### Latency against load

![Latency against load](img/latency-load.png)

Without lookups the machine holds 30,000 claims a second, half of them contested (d3422e2, one run, 6 s at each rate).

### Through a failure

![Latency through a failure](img/latency-failure.png)

No liars; 20,000 claims and 100,000 lookups a second; operators 0, 3, 6 and 9 fail at 10 s. One run each, at d3422e2, the last at af1dc12.

| p99 over 30 s | Lookup (limit 400) | Uncontested (600) | Contested (2,000) | Slowest | Refused |
|---|---|---|---|---|---|
| killed | **410** | 410 | 610 | 3,348 | 0 |
| paused | **412** | 410 | 631 | 4,214 | 0 |
| killed, with a standalone mirror in each city | 334 | 455 | 963 | 2,723 | 0 |

Lookups miss by 3% when the operators are the only mirrors, because São Paulo's readers must then go through Ashburn.

### Overload: a miss

The aim is to complete 80% of the rate held when offered twice that, and to recover in 5 s. Offered 50,000 fresh claims a second,
the machine completed 17,800. That is 89% of the 20,000 before it, but 71% of the 25,000 or so that we take it to hold. It refused the rest
within the clients' 2 s of retries, left nothing unresolved, and was back to its usual latency 5 s after the load dropped (d3422e2, one
run). On separate machines it was 90% with one core each and 48% with four, and recovery took 7 to 10 s.
[The journal](../overload.md) has the cause, and what we would try next.

### What an operation costs

From a run of 20,000 fresh claims a second and nothing else, and one of 300,000 lookups and nothing else (d3422e2, with the liars). CPU includes
the kernel, TLS and the emulated network. The least is calculated from this machine's 17.8 µs for a signature in a batch of 512 and
0.155 µs for a hash, on an otherwise idle core.

| | Measured | The least for this protocol |
|---|---|---|
| A write, all 13 operators | 1,020 µs (78 each) | 360 µs: each checks 1 signature, and makes 52 hashes for votes and about 11 for the ledger |
| A write, its client | 120 µs | 13 µs: 9 paths |
| A write, bytes between operators | 19,600 | 20,900 if all 13 speak: 13 × 12 × 2 entries of 67 bytes |
| A write, bytes to and from its client | 8,000 | 3,300 to send it, and 3,000 for 9 receipts |
| A lookup, its mirror and all 13 operators | 21 µs | under 1 µs: 32 bytes hashed by each |
| A lookup, its client | 10 µs | 3.6 µs: one path |
| A lookup, bytes | 866 to the client, 384 between operators | about 870, and 416 if all 13 are asked |

## On separate machines

Virtual machines with AMD EPYC processors, one for each operator. Each figure is one run, on the commit named in
[the journal](../separate-machines.md), which also has the runs that went worse. None was repeated on the last commit, but for
the power cuts in [the final check](../final-check.md).

| | Aim | Measured |
|---|---|---|
| `target.json`, 40 million names and more, 4 liars | the limits above | **holds on 4 cores for each operator**: lookups 326, uncontested 408, contested 561, nothing refused. Only 36% of its races split the vote, against 98% on one machine, and the delays were emulated. On 3 cores, lookups miss (537) |
| An operator's memory and disk | 8 GiB | 6.4 GiB and 12.6 GB, at 48.5 million names |
| Replacing an operator at 43 million names, 3 liars | 5 minutes, p99 within 1.5 times | 92 s, 1.14 times |
| Cutting the power of 4 at peak, then of all 13 | every certificate honoured | all 262,537 and 291,725 names read back |
| 1, 2 and 4 shards | 3.5 times | 14,000, 28,000 and 56,000 claims a second: 4.0 times |
| 325 machines, 24 shards, no liars | | 96,000 claims a second at a p99 of 975. Within 600 only to 48,000; lookups **missed**, at about 540 |
| 1,000 machines: **an estimate** | | 128,000 to 896,000 claims a second, depending on the machine |

![Scaling](img/scaling.png)

## Against an ordered log

The same writes on CometBFT, tuned, three runs each in turn on a quiet 32-vCPU AMD EPYC, at the landrush's rates without its lookups.

| | Ours | The log |
|---|---|---|
| Worst p99, none faulty | 492 to 510 | 914 to 1,373 |
| Worst p99, 4 silent | 672 to 688 | 1,368 to 1,418 |
| Operators' CPU for a write | 820 µs | **670 µs** |

Ours is faster in every class. It uses more CPU and about 1.6 times the bytes, and is far more code.
[The journal](../ordered-log.md) and [reports/comparisons.md](comparisons.md) have every run.
