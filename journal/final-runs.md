# The last runs of this release on separate machines

## The questions

They were written before the machines were started. One machine has neither real power cuts for thirteen disks nor the cores for the full load.

1. **Does anything drift in an hour at 2,000 writes a second, with restarts and real power cuts?** That takes 13 small operators and one machine for the load.
2. **Which of the lab's liars are worst at full size, and does any small fix of the stall win there?**
3. **Do four shards hold 100,000 claims and a million lookups a second beside four liars, through a wipe and a new key?**
4. **What does the final code do on `target`, `claims`, `leader` and the two attacks, beside the last release and CometBFT on the same machines?**

[The manual](../docs/performance.md) has the figures that stand, and [reports/final](reports/final) each run's summary. No run that finished had a violation.

## 1. The hour

`workloads/hour.json` ran on 4f81694b, with 13 operators of 4 cores (family 25) in the usual 8 sites, and one load machine in Europe. A power cut dropped all that had not been synced. The operator then started as after a boot, and asked for a new life.

| Minutes | 0–15 | 15–35 | 35–60 |
|---|---|---|---|
| The claims' p99 for each five, s | 0.81 to 0.88 | 0.95 to 1.03 | 0.91 to 1.52 |
| The updates' | 0.41 to 0.42 | 0.49 to 0.50 | 0.68 to 0.86 |

- **By a mistake of ours, seat 12 stayed down from minute 26 to minute 53.** Beside three liars, each other fault in that time was a fifth. Nothing was refused, since these liars still sign.
- All updates came from one city, so three seats earned less than they spent. Their savings fell from 152 MB to about 42. The updates' p99 rose in the same stretch, but so did the faults, and we did not separate the two.
- The liars, which never restarted, went from 0.65 to 1.05 GB while the names went from 0.5 to 3.3 million. That is about 140 bytes a name, where the guide plans on 20 and a heap that may grow by 2 GiB. An hour does not show whether it levels off.
- Afterwards all 13 lost power at once, and were vouched for. They were live in about 2 s, and the 65,886 names of the recorded history read back rightly.

## 2. Small fixes of the stall

[The busiest seat](the-busiest-seat.md) has the twelve runs. The machines were slow, and in seven of the runs their hosts withheld more than any fix could gain. They settled nothing, but showed copies filling the links.

## 3. Four shards

The delays were made in software, and the packets were large. With 100,000 claims and 100,000 lookups a second, a relay already used about 3 of its 4 cores, since it follows all four shards and carries their writes. At a million lookups the relays answered 74,000 a second, and then 23,000 and 15,000, which is less than they had answered of a tenth of the load.
Clients retry what is refused, and writes wait behind them at the same relays. We had expected the relays to shed the excess and keep their rate. Relays of their own for each shard, or mirrors apart from the relays, were not tried.

## 4. The final code

We rented two sets of machines, because the first was starved. Both are reported. The first pair of runs of each workload on the first set was of f35127e7, and lacked one of the 26 load machines. All others were of 6eac5f6c.

| Set | Run | Claims' p99 by phase, s | Claims with no outcome after the first phase | Most cores withheld from an honest operator |
|---|---|---|--:|--:|
| Family 25 | `bad-leader` | 6.7, 26, 30 | 74% | 4.4 |
| | on 95d457b7 | 2.2, 29, 30 | 20% | 0.6 |
| | `bad-leader` | 2.5, 16, 30 | 34% | 2.6 |
| | on 95d457b7 | 2.6, 29, 30 | 61% | 1.4 |
| | `claims` | 1.4, 6.7, 11, 12 | 0.2% | 4.0 |
| | on 95d457b7 | 1.1, 1.7, 1.7, 3.4 | 0 | 4.5 |
| | `claims` | cut off in its last lookups, with no report | | 3.5 |
| | on 95d457b7 | 1.1, 4.1, 1.8, 1.7 | 0 | 3.7 |
| Family 26 | `bad-leader` | 1.2, 2.8, 4.7 | 0 | 1.4 |
| | on 95d457b7 | 2.3, 28, 29 | 8.3% | 1.0 |
| | `bad-leader` | 1.3, 11, 29 | 6.8% | 2.0 |
| | `bad-leader` | 1.3, 3.9, 2.5 | 0 | 1.3 |
| | `bad-neighbours` | 1.3, 26, 27 | 1.9% | 0.8 |

- **The registry is at its limit in `bad-leader`.** Operators send 45 to 57 MB/s, which is all that their tunnels carry. The run that collapsed differed from the other two by two or three operators that lacked 1.3 to 2 cores.
- In the two good runs, the last phase's p99 was 1.7 to 2.6 s in the nine honest cities. In the liars' four it was 2.9 and 5.6 s.
- **`bad-neighbours` stalls it with no help from the hosts.** Its liars ask for every copy that they may have, and the operators take in 57 to 62 MB/s. Three rounds of work on admission were measured against liars who lacked that move.
- On the starved set, `claims` was worse than on 95d457b7. Its slowest cities had load machines that lacked up to 5 cores, but the median was worse too, at 1.2 s against 0.9 to 1.1. A new client now sends each write to five operators, and uses about a quarter more processor in all.

What we would try next is machines of the guide's size, and then a way to spread a bundle that costs its holders nothing more when liars ask, such as an erasure code.
