# The honest seat nearest to the liars

## The problem

In the best run of `bad-leader.json` [on separate machines](where-the-time-goes.md#with-a-backlog-that-waits-and-no-windows), the claims' p99 in the last phase was 4.2 s in the liars' four cities, and 2.7 to 3.0 s in most others. The target is 2.0 s. We had suspected the brake, and the liars' misdealt envelopes. The traces showed two other causes, both at the honest seats near the liars.

**A seat with a queue waited for liars again.** A newcomer in Europe asks its five nearest seats, of which only Ashburn is honest. So that seat bundled about 4,000 writes a second, where a distant one bundled about 2,200. Its bundles often waited 400 to 700 ms in their lane at two peers, which were also serving the liars' lanes.
While its own bundles met such a queue, a seat stopped [shunning the lanes that had let it down](five-at-once.md#lanes-that-are-not-waited-for). A newcomer's claim that a liar had shown it then mostly waited 0.7 to 1.5 s, and one that no liar had shown waited under 0.1 s.

**Copies crowd the holders' own bundles out.** The liars send their bundles to five honest operators. The other four must fetch them, and the liars ask for copies too. Copies go first in a feed.
On slower machines, whose tunnels carried about 55 MB/s, a holder sent 25 MB/s of copies, 15 of them to liars, and 5 MB/s of its own bundles. The five holders' lanes fell to a few hundred claims a second, while each liar's kept 4,000 to 6,000. The brake was not applied at the seats that we looked at. This showed in every run on those machines whose lanes we read, and is not cured.

## What was kept

**A lane in debt is shunned whatever the seat's own queue.** That deletes one condition, and narrows another. A queue still stops the seat from blaming a lane, and the budget for needless backups still bounds what a mob gains by framing one.

These are the seconds of each run, on the simulated clock at a scale of 0.03, with [the round trips of the eight sites](../experiments/busiest-seat/wan8.json). `bad-leader.json` was cut to phases of 2, 7 and 20 s, with few lookups.

| p99 in the last phase | Newcomers who lose a race | Updates |
|---|---|---|
| Before | 1.50, 1.79, 2.61, 2.83, 3.06, 3.13, 3.39 | 0.86, 0.87, 1.40, 1.43, 1.53, 1.60, 1.76 |
| After | 1.36, 1.52, 1.52, 1.52, 1.54, 1.66 | 0.82, 0.84, 0.85, 0.85, 0.86, 0.88 |

**Elsewhere the gain is not proven.** One more pair with a last phase of 14 s gave 1.61 s before and 1.77 s after. Two pairs of real processes at a scale of 0.06, on a machine that was nearly full, gave 3.7 and 2.3 s before, and 3.3 and 2.7 s after.
On separate machines a lured newcomer's wait at Ashburn was about 55 ms, in a run that also had the first patch below, until copies crowded that seat out. The runs' p99 followed the hosts, and not the builds.

## What was not kept

The patches are in [experiments/busiest-seat](../experiments/busiest-seat). The first two were run as in the table above.

| Patch | Idea | Result |
|---|---|---|
| `cap-only-when-late` | The cap at 5/4 of the fifth busiest lane holds the busiest honest seat down whenever liars stay below it. So apply it only while claims are late | Alone 1.37 to 1.41 s in three runs, and with the kept change 1.35 to 1.62 s. So it adds nothing, and it gives liars 8 claims for 5 where the honest seats are evenly busy. At full size one run beat the old code, with a median of 2.8 s against 4.8, and one lost, with 12 s against 5.7 |
| `seven-have-stored` | A bundle that seven have stored pays no fare, so two slow peers cannot hold it up | With both of those, 1.33 and 1.34 s. At full size the median was 5.2 s. Liars would need only three honest operators to charge for each bundle |
| `crowded-out` | A holder whose own bundles wait in its feeds serves no lane faster than its own, but at least at half the rate | With real packets at a scale of 0.12, on links of 12, 10 and 8.5 MB/s, the claims' p99 was 3.3, 16 and 29 s, against 4.3, 13 and 29 s. Each ran once. `TestRushKeepsTheQueueOnAFullLinkShort` fails, with 163 ms for 160. The hosts spoilt its three runs at full size |
| `brake-floor` | The brake leaves a lane a sixth of its rate, and not 1/128 | `TestRushBesideAStarvedOperatorThatLiarsShun` saves 12,520 claims a second, against 9,813 without it, and demands 15,000. That is one seed. Real processes gained nothing, as the next table shows |

The brake was tried on [four seats](../cmd/arklab/README.md#an-operator-with-its-real-work), with `--scale 0.4 --lanes 2.67 --pin 1 --porters` and phases of 3, 10 and 15 s. One core cannot carry that attack. Two runs shared a machine of 32 cores.

| | Claims' median in the last phase, s | Their p99 | Updates with no outcome, in the attack |
|---|---|---|---|
| As it is | 7.2, 8.2, 12.2 | 16, 18, 22 | 1, 101, 861 |
| A floor of a sixth | 7.4, 8.7, 11.9 | 17, 18, 23 | 70, 370, 1,027 |
| No brake | 5.5, 15.8 | 16, 26 | 48, 1,987 |
| Twice the time while somebody is hindered, and not four times | 6.6, 6.8 | 15, 17 | 0, 0 |

The last row is a little better. It was left, since the attack's first seconds already make claims 1.3 to 3.6 s late, and liars could then apply the brake by misdealing.

## What stands in the way

A holder cannot tell four honest operators that liars shun from four liars who say that they are shunned. So each liar can draw `HelpBytes` from each honest operator, which is 20 MB/s in all. [The guide's](../docs/sizing.md) link of 125 MB/s has room for that, and the tunnels do not.

| Weighed, and not built | Why |
|---|---|
| No copy for a peer whose receipt says that it holds the bundle | It would stop most of what `delay` draws, and so flatter the benchmark. A liar would ask for honest bundles instead |
| Few copies for a peer that gives this seat no receipts | A liar would give them late, or mark nothing good |
| Few copies for a peer that is not among the quickest nine | Near liars could push the distant honest operators out, and then starve them |
| The shunned operators pass copies on to each other | It would halve what the holders send to honest peers, but needs a new way to find a holder |

## The liars at their worst

`delay` plays `lure`, `starve`, `straggle`, `dally`, `shun`, `bypass`, `churn`, `muddle`, `dawdle` and `land`. No workload played `defer`, `clog` or `swamp`.
These are real processes at a scale of 0.03, with phases of 5, 12 and 16 s, before the kept change. Three runs shared a machine of 32 cores, so only those of one row compare well. Each cell is the uncontested claims' median and p99 in the last phase, in seconds.

| | | |
|---|---|---|
| `delay`: 1.64, 2.70 | `defer`: 2.39, 4.23 | `delay` and `clog`: 2.00, 3.24 |
| `delay`: 1.25, 1.79 | `defer`: 1.40, 2.33 | `defer` and `clog`: 1.46, 2.34 |
| `defer` and `clog`: 1.82, 2.87 | `delay` and `swamp`: 1.69, 2.56 | `tease`: 1.52, 2.51 |
| `silence`: 0.89, 1.13 | `dally`: 1.14, 1.49 | `shun`: 0.91, 1.20 |
| `dally` and `shun`: 1.16, 1.57 | `clog`, with two that `delay` and two that `defer`: 1.52, 2.44 | `delay` and `exhaust`: 1.36, 2.05 |
| `delay` from seats 0, 4, 7 and 10: 1.29, 1.86 | `defer` and `clog` from those: 1.45, 1.93 | `defer`, `clog`, `swamp` and `exhaust`: 1.60, 2.49 |

- **`defer` with `clog` is the worst**, and is now [bad-neighbours.json](../workloads/bad-neighbours.json). Since those runs `clog` also has the move `beg`, which asks every honest operator for a copy of every honest bundle.
- **`dally` still costs every claim a quarter of a second**, which is `Slack`. `shun` alone costs next to nothing.
- **The lab's later leaders are not at their worst.** In the best run at full size the first was deposed 20 s into the attack, and the next three fell at once. A lab liar that comes to lead prefers that to showing the reports that it has retold. On the simulated clock the first stays in office.

## Two figures that seemed to have become worse

- **The siege's first 10 s are not all calm.** The slowest claims of that phase all began in its last 0.3 s, in the thieves' cities. A thief had carried each and kept its outcome. The client then asked another seat for the certificate, and the thieves delayed that request by 2 s. Claims that began 2 s or more before the attack had a p99 of 0.61 s. That is one traced run on the simulated clock.
- **At a scale of 0.05 `claims.json` has six updates in a phase**, so their p99 is the slowest of six. With 280 updates on the simulated clock the p99 was 0.60 s. The slowest two came from clients at ease, which ask their third seat after 0.54 s.
