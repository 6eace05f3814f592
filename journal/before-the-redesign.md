# The baseline for the redesign

**9d29f01 is the baseline.** It is the last commit that changes a program while the first protocol stands, and it has the whole benchmark:
packets, crowds, determined liars and all the workloads. To compare a later design, run both in turn on one machine.
([The older baseline](baseline.md) is where the first protocol itself began.)

The [reports that we kept](reports/baseline) were made while that benchmark was being built, so **none is from 9d29f01 itself**. Each
file's name ends in its commit. All are of the first protocol, and of one run on 16 shared cores of an AMD EPYC.

| Commit, oldest first | Reports | Told in | How it differs from the baseline |
|---|---|---|---|
| ddbd265 | `landrush`, emulated and over packets | [packets](packets.md) | no crowd yet; the slower forwarder; the older formats on disk, and rule for rosters |
| 61a8ba3 | `crowd`, `blip`, the idle crowds, `landrush` with 2 clients | [crowds](crowds.md) | the slower forwarder; the older formats on disk, and rule for rosters |
| 6bf93f1 | a short `heist` | [determined-liars](determined-liars.md) | the slower forwarder; the older rule for rosters; the first tactics |
| 44fb7dd | `landrush` three ways, 8 s of `crowd` in full | [packets](packets.md) | tactics, which these runs do not use |
| 00bde47 | `siege`, `heist` and their controls | [determined-liars](determined-liars.md) | a weaker `freeze`, and a weaker mob when it is alone |
| 1dda100, 27af11b | `freeze`, `delay`, the mob alone | [determined-liars](determined-liars.md) | at 1dda100, that weaker mob |
| 25c5222 | `overload` | below | only in the owner's commands and `ChangeRoster` |

## Overload

`overload.json` at 25c5222, with `--wan wan.json --network packets --loss 0.1` under BBR, and no liars. One run at each scale. The operators, the load and
the forwarder had 16 cores to themselves, while the machine's other 16 were overloaded. A cell is the claims completed for each second of the
phase that offered them, and their p99 in ms.

| Scale | The rate | Twice | Back | Five times | Back |
|---|---|---|---|---|---|
| 0.1: 2,000 a second | 2,000; 578 | 4,000; 668 | 2,000; 455 | **3,917**; 5,800 | **974**; 3,375 |
| 0.15: 3,000 a second | 3,000; 803 | **3,920**; 3,605 | **1,472**; 3,392 | 6,455; 13,435 | **232**; 13,566 |

These cores hold 3,000 claims a second beside 15,000 lookups, and not 6,000, so 0.15 is the scale that the workload asks for. Twice the rate has 35% of the
claims refused, and in the 15 s after it has ended, 51%. After five times the rate, 92% are refused for the 20 s that are left. At 0.1 the registry takes 17 s to come
back. Neither run had a violation or left anything unresolved.

The generator was short of CPU in both, and sent 43% and 21% of its operations over 50 ms late (at 0.15 and 0.1). So the figures under overload measure the machine as
well as the protocol, and many of the 6,455 were completed after their phase had ended. The forwarder missed no packet, and was under 8 ms late at the p99.
