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

[The busiest seat](the-busiest-seat.md) describes the fixes. The machines were slow, and in seven of twelve runs their hosts withheld more than any fix could gain. They settled nothing, but showed copies filling the links.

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

- `target.json` held at 1.04 s, as it had on 691265f4. Its clients stay connected, and its liars are careless.
- **The registry is at its limit in `bad-leader`.** Operators send 45 to 57 MB/s, which is all that their tunnels carry. The run that collapsed differed from the other two by two or three operators that lacked 1.3 to 2 cores.
- In the two good runs, the last phase's p99 was 1.7 to 2.6 s in the nine honest cities. In the liars' four it was 2.9 and 5.6 s.
- **`bad-neighbours` stalls it with no help from the hosts.** Its liars ask for every copy that they may have, and the operators take in 57 to 62 MB/s. Three rounds of work on admission were measured against liars who lacked that move.
- On the starved set, `claims` was worse than on 95d457b7. Its slowest cities had load machines that lacked up to 5 cores, but the median was worse too, at 1.2 s against 0.9 to 1.1. A new client now sends each write to five operators, and uses about a quarter more processor in all.

What we would try next is machines of the guide's size, and then a way to spread a bundle that costs its holders nothing more when liars ask, such as an erasure code.

## Figures that these replace

These stood in the manual.

### 1f11eed3 on separate machines

There were 13 operators of 8 cores, three relays of 4 cores for each, and 26 machines of 8 cores for the load, in 8 sites. All were AMD EPYC virtual machines of family 26, unless a row says otherwise. Their traffic went through tunnels, which carry about half of what [sizing.md](../docs/sizing.md) asks for.
The links had real delays, 0.1% loss, packets of 1,500 bytes and BBR. The runs used `arklab bench` [in parts](../cmd/arklab/README.md#separate-machines), with the default rules and limits, on 1f11eed3 with temporary tracing. A p99 is that of the worst class, among the requests that had an outcome.

**The hosts withhold cores from their machines, and beside four liars every quorum waits for the slowest honest operator.** So the operators ran on the 13 of 39 machines that lost the least in a trial. [The journal](where-the-time-goes.md) says where the time goes, and has the runs of earlier builds.

| Load | Runs | Result |
|---|--:|---|
| [claims.json](../workloads/claims.json): 20,000 claims a second, beside four careless liars | 1 | **The p99 was 1.28 s in the first 5 s, and then 1.14 to 1.19 s.** The median was 0.85 s, and nothing was refused. |
| The same on slower machines, of family 25 | 1 | **The p99 was 2.0 s** for new clients, and 1.9 s for all. Nothing was refused. |
| [leader.json](../workloads/leader.json): 20,000 claims and 100,000 lookups a second, while two operators are killed and one returns empty | 1 | The claims' p99 was 1.07 s before the kills, 1.53 s after them, and 1.14 s in the last 40 s. Nothing was refused. |
| [bad-leader.json](../workloads/bad-leader.json): 20,000 claims, 2,000 updates and 30,000 lookups a second, beside four determined liars who lead first. An honest operator lacked at most 1.6 cores | 1 | **The claims' p99 was 15 s in the attack's first 15 s, and then 14 s. 0.3% had no outcome, and 2.3% of lookups failed.** The medians were 1.6 and 1.4 s. Updates had a p99 of 3.3 and 9.4 s. One city's load machine lacked 5 cores, and its claims took 28 s. In the other twelve the p99 was 2.6 to 6.9 s. |
| The same while an honest operator lacked 4.9 of its 8 cores | 1 | **The log nearly stood still, and almost no claim was answered during the attack.** The run was cut off, and has no report. |
| The same on family 25, where five honest operators lacked 2 to 3.6 cores, and the load ran out of sockets | 1 | **50% of claims had no outcome**, and the others' p99 was 30 s. |
| [siege.json](../workloads/siege.json): 8,000 claims, 1,000 updates and 100,000 lookups a second, beside four determined liars and a mob that sends valid claims. An honest operator lacked 2.3 cores | 1 | Every call had an outcome. **In the attack the claims' p99 was 3.8 s outside the thieves' cities, and 9.4 s in all.** Outside them the median was 2.1 s, updates took 1.5 s and lookups 0.75 s. From 5 s after the attack, claims took 2.8 s. |
| [capacity-steps.json](../workloads/capacity-steps.json): 60,000 to 100,000 claims a second, beside four careless liars, with `--lanes 4 --submit`, large packets and no relays, on 904cf6b0 | 1 | **One shard carried about 50,000 a second.** The operators' loop was the limit. |
| [ladder.json](../workloads/ladder.json): uncontested claims in steps, beside four silent operators, likewise | 1 | The p99 was 1.1 s at 10,000 a second, 2.1 s at 20,000 and 1.4 s at 40,000. CometBFT on the same machines took 1.7 s at 10,000 and 7.4 s at 20,000, and fell behind for good at 30,000. |


### Release 691265f4 on separate machines

The setting was as above, but the operators' machines were not picked, and 39 smaller ones offered the load. The journal has [these runs](beside-determined-liars.md#the-whole-workloads) and [earlier ones](at-the-full-rate.md). They leave out the lookup that then followed a lost claim, about 0.25 s. Without relays, claims beside careless liars have taken 1.4 to 2.4 s.

| Load | Runs | Result |
|---|--:|---|
| [target.json](../workloads/target.json): 40 million names and 300,000 lookups a second, with 2,000 writes a second for 60 s and then 20,000 claims for 150 s, from 39 clients, beside four careless liars | 1 | The p99 was 1.01 s for claims, 0.46 s for updates and 0.34 s for lookups, and nothing was refused. An operator used about 2 cores and 5 GiB. |
| The same beside three liars, while an honest operator is wiped | 1 | **That of claims was 1.43 s**, of updates 0.61 s and of lookups 0.36 s. Nothing was refused, and the operator voted again after 128 s. |
| The same beside all four, which is one fault more than the registry promises to bear | 1 | **That of claims was 6.0 s**, of updates 0.51 s and of lookups 0.35 s. Nothing was refused, but only because these liars still sign. The operator voted again after 145 s, once the load had ended. |
| [claims.json](../workloads/claims.json): 20,000 claims a second, with no liars | 1 | The claims' p99 was 0.80 s in the first 5 s, and at most 0.754 s at the full rate. Nothing was refused. |
| The same with four careless liars | 2 | It was 1.09 and 1.12 s, and nothing was refused. |
| [crowd.json](../workloads/crowd.json): the whole landrush with 1,000 updates a second, beside four careless liars | 1 | The p99 was 1.03 s for claims, 0.65 s for updates and 0.38 s for lookups, and nothing was refused. A new client's first lookup had a p99 of 1.9 s. |
| [bad-leader.json](../workloads/bad-leader.json): 20,000 claims, 2,000 updates and 30,000 lookups a second, beside four determined liars who lead first | 1 | **The claims' p99 was 14 s in the attack's first 15 s, and then 11 s.** The medians were 2.5 and 2.0 s. At first 0.07% had no outcome, and then none. Updates took 4.0 and 2.6 s, and lookups 1.5 and 0.68 s. |
| The same with `--submit`, which does not try again | 1 | **12% of claims were refused, and then 0.4%.** The others' p99 was 6.6 and 3.6 s. |
| [siege.json](../workloads/siege.json): 8,000 claims, 1,000 updates and 100,000 lookups a second, beside four determined liars and a mob that sends valid claims | 1 | **In the 60 s of attack the p99 of claims was 23 s, and 0.4% had no outcome.** Updates took 4.7 s and lookups 2.8 s. From 5 s after it, those were 1.1, 1.2 and 0.29 s. |
| [opening.json](../workloads/opening.json): 20,000 claims a second in draws, beside 1,000 updates and 100,000 lookups, with no liars, on an earlier build | 1 | Every claim had its outcome, with a p99 of 11.5 s, which includes the wait for its draw. The p99 of lookups rose from 0.28 to 0.32 s, and that of updates from 0.37 to 0.95 s. In a smaller run of 691265f4, that of updates rose to 1.8 s. |

### What one shard can carry

These runs had lanes three times as wide as the default, packets of 60,000 bytes, four careless liars, and no relays or new clients. They used `--submit`, on operators of 8 shared cores (AMD EPYC, family 25). Beside such liars the slowest honest operator sets the pace, so the results follow what its host withholds.

| Load | Result |
|---|---|
| 40,000 claims and 2,000 updates a second, for 6 s | In two runs the claims' p99 was 0.96 and 1.06 s, and nothing was refused. |
| 50,000, 60,000 and 70,000 claims, for 12 s each, with up to 1.4 cores withheld | It was 1.07, 1.66 and 1.88 s, and nothing was refused. |
| The same with up to 2.7 cores withheld | It was 3.0, 14 and 23 s, and 0.2%, 16% and 44% had no outcome. |
| 20,000 updates and 2,000 claims a second, for 12 s | In one run the updates' p99 was 0.43 s, and nothing was refused. |
| [capacity.json](../workloads/capacity.json): 80,000 claims a second for 30 s, and then 20,000 updates | In one run, with up to 1.5 cores withheld, **2.5% of the claims were refused**, and the others' p99 was 10 s. The updates' was 1.1 s. With lanes five times the default and 2.2 cores withheld, those were 19%, 21 s and 1.6 s. |

Wider lanes also let liars send more, which is why they are not the default.
