# The whole target, and what more machines buy

Commits after 691265f4 on this page are of a branch that was not merged. Its fixes of bugs are in the registry, and its changes for speed are [set aside](../experiments/set-aside/README.md).

## The questions

They were written before the machines were started. One machine of 32 cores offers 0.06 of the landrush, and has neither the disk nor the memory for 52 ledgers of 40 million names.

1. **Does `target.json` hold on this core, with real delays, 0.1% loss and packets of 1,500 bytes, and what does a wiped operator do to it?**
   Beside four liars a wiped honest operator is a fifth fault, so that run must show no wrong answer and no lost write, but may stall. Beside three it must also keep its pace.
   That takes 13 operators, the guide's 39 relays and 39 machines for the load. The last are added only once the preload is nearly signed.
2. **Do claims grow with the number of shards, and lookups with the number of mirrors?** The same machines give 52 processes a machine each, which is four shards, or 39 mirrors.
3. **Does `opening.json` still hold at 20,000 claims a second?** Its figures are of an earlier build. It needs the same machines as the first.

## The setting

The operators had 8 cores and the other machines 4, all AMD EPYC of family 26, in [the usual 8 sites](protocol-4-on-separate-machines.md#on-separate-machines). The code was 691265f4, with the default rules. The machines cost 304 core-hours.
**Every figure is one run**, and [reports/whole-target](reports/whole-target) has each summary. One more start offered no load, because the clients were started before the servers had opened their ledgers.
No run had a violation. Each part verified every answer and read back every name that it had written, and `arklab check --partial` compared the parts' histories of 0.2% of the names.

Each server signed the preload for itself, which took 152 to 230 s on 8 cores and 320 to 484 s on 4, and left 13 GB. The disks had no room for a copy. So before each run the pages were cut back to their first size, and all other files were replaced by the import's. No liar began convicted.

## The target

`target.json` has no newcomers, and each of the 39 parts was one client that stays. Times are p99 in seconds. Each run had 66.18 million operations, and **none was refused or unresolved**.

| Liars | Honest seat 6 is wiped | Claims, by phase | Slowest uncontested claim | Updates | Lookups | It votes again after | Most cores withheld from an honest operator |
|---|---|---|--:|--:|--:|--:|--:|
| 1, 4, 7, 10 | no | 0.87, **1.01**, 0.97, 0.86 | 2.9 | 0.46 | 0.34 | | 2.6 |
| 1, 4, 10 | at 30 s | 0.84, 1.09, **1.43**, 0.90 | 2.2 | 0.61 | 0.36 | 128 s | 2.0 |
| 1, 4, 7, 10 | at 90 s | 0.85, 2.75, **5.96**, 3.64 | 20.1 | 0.51 | 0.35 | 145 s, which was 26 s after the load | 1.5 |

- **The target holds beside four liars**, with no change of view or epoch. An operator used 2.1 cores on average and at most 5.2 GiB, and a relay 0.65 of a core and at most 4.1 GiB.
- **With three liars and a wipe, the goal of 1.1 s is missed in one phase.** That phase has the last 40 s of a download of 10.6 GB at about 95 MB/s, and the end of an epoch for the rejoin. The median rose only from 0.75 to 0.82 s. We did not separate the two causes. Liars 1 and 10 were caught serving false pages.
- **We had expected the fifth fault to stall the registry, and it only slowed claims.** With eight honest operators, every quorum needed a liar, and these careless ones still sign enough. Seats turned claims away a million times for want of room, and `Client.Claim` waited that out.
  This is no promise. Four liars who fell silent would stop the registry, since nothing counts until nine have signed it.

## Claims against shards

Each operator's shard had a machine of its own, and was held to **two cores** so that the load could overfill it. The machine's other cores carried its tunnel. There were no liars, relays or preload. 156 clients sent uncontested claims with `--submit`, in steps of 8 s.

| Claims a second for each shard | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | Refused in the last step |
|---|--:|--:|--:|--:|--:|--:|
| 1 shard | 0.73 | 0.75 | 0.81 | 1.29 | 2.23 | 0 |
| 2 shards | 0.74 | 0.78 | 1.00 | 1.86 | 3.24 | 0.05% |
| 4 shards | 0.72 | 0.74 | 0.83 | 1.70 | 3.39 | 0.02% |

The highest step within 1.1 s is the same for each, so four shards held 60,000 claims a second. A claim cost an operator 78 or 79 µs, and 9.8 or 9.9 kB between operators, whatever the number of shards.
Beyond that step more shards have a longer tail, probably because the slowest sets it.

## Lookups against mirrors

39 mirrors followed one shard of a million names, beside 2,000 writes a second. Either 3, 13 or all of them had one client each in their own site, with `--one-mirror` and no limits for a source. Steps lasted 7 s. A cell has the p99, and the share refused if there was any.

| Lookups a second for each mirror | 10,000 | 20,000 | 40,000 | 60,000 | 80,000 | Answered of the last step, a second |
|---|--:|--:|--:|--:|--:|--:|
| 3 mirrors | 0.24 | 0.25 | 0.26 | 0.86 | 4.0, 5.6% | 227,000 |
| 13 | 0.28 | **1.15** | **3.3, 1.3%** | 3.0, 3.7% | 3.8, 6.3% | 974,000 |
| 39 | 0.29 | 0.29 | 1.16 | 4.1, 4.4% | 5.4, 18% | 2,570,000 |

The medians stayed under 0.3 s throughout, and the writes' p99 under 0.74 s. The 13 operators together used 17, 19 and 24 cores.
The run with 13 failed earlier than that with 39. Its host withheld 1.7 of one mirror's 4 cores, and such a client cannot turn to another, which is a likely cause and not a proven one.
The load sent 1.9%, 2.3% and 8.2% of its requests late, so the upper steps measure it too. No mirror's machine averaged more than 1.4 cores, and we did not find what limited them. The tunnels are the first suspect.

## 1,000 machines, on paper

The roster allows 64 shards, which take 832 machines and leave 168 for mirrors. Shards share nothing but the roster, so at 15,000 each they would carry **960,000 claims a second**, on two cores each and a third for the network.
At 20,000 to 40,000 each, the mirrors would answer **3 to 7 million lookups a second**.

Those two would not hold at once. A mirror follows every shard, so that many claims would send each about 250 MB/s of records. Its questions to the operators also grow with the shards, and so do a client's connections. We measured four shards without mirrors, and mirrors of one shard.

## Draws

`opening.json` ran once, **before [the end of a window was paced](window-end.md)**. All 1.2 million claims had their outcomes, with a p99 of 13.6 s. That of updates rose from 0.34 to 1.12 s, and that of lookups from 0.28 to 0.33 s. One honest leader fell.
The machines were given back before the paced code could run.
