# Readers beside liars, full links, and overloads

Three goals were open: lookups within 0.6 s beside determined liars, claims within 1.5 s on links that readers overfill, and refusals within 1 s with recovery in 3 s after an overload.

"Real" below is `arklab bench --wan wan.json --network packets --loss 0.1` on 32 cores of an AMD EPYC, with load, lanes and floods at 0.05 and no relays. "Simulated" is a shortened workload on the simulated clock, with `-submit`, at 0.04 for `readers.json` and 0.02 for the rest.
**Each figure is one run**, times are p99, and none of it has run on separate machines. No run broke a promise.

## Redundancy fed a collapse

[Pieces and spares](lost-packets.md) are sent when voters lag. A full link makes voters lag, and they then fill it further.
An operator already [pings its peers](votes-go-first.md) to find the queue on its link, and a machine that is short of processor shows there too. So it sends neither for 5 s after a queue of 15 ms, or of 5 ms while it refuses lookups.

| `readers.json`, last phase | Code | Claims, s | Views | Lookups answered |
|---|---|--:|--:|--:|
| Simulated, 5 MB/s | As it was | 9.83, a tenth refused | 6 | 72% |
| | No pieces or spares at all | 0.86 | 0 | 100% |
| | Backing off at 15 ms | 0.87 | 0 | 99.99% |
| Simulated, 4 MB/s | The same | 1.46 | 0 | 77% |
| | And at 5 ms while lookups are refused | 1.43 | 0 | 81% |
| Real, 6 MB/s | As it was | 6.06 | 6 | 45% |
| | Backing off | 1.21, 0.95, 1.16 | 0 | 87, 80, 89% |
| | And the reader's rules below | **1.07, 1.24** | 0 | 88, 85% |

On six cores, where the processors were what was short, claims took 24 s with redundancy and 26 s without it. So it did not cause that collapse, though the operators sent 11.9 MB/s against 8.8. `overload.json` was run only with the cure.
A mob that fills a link can turn redundancy off there, as liars could already. A lost packet then costs what it did before.

## Slow refusals of lookups

A trace of the refusals that took over a second showed two kinds. Four operators had refused, and the fifth connection was to a slow liar, so the reader had "enough" and dialled no other. Or a silent liar held the lookup while the reader had no credit to ask twice.
So a banned operator does not count among the five, and in an overload a lookup that only overdue or banned servers hold is refused like one that has been turned away.

| Refusals after 1 s | Before | The count of five alone | Both rules |
|---|--:|--:|--:|
| Simulated, 4 MB/s | 1.0% | 1.0% | 0.15% |
| Real, 6 MB/s | 11.4, 3.7, 13.9% | | **1.3, 0.4%** |

The simulated run answered 71% of the lookups with both rules, against 77 to 81%, and we nearly dropped them for that. The real runs showed no such loss.

## Lookups beside determined liars

**We had blamed the link's rule**, since on separate machines it refused hundreds of thousands of lookups. Taken by the second, all those of two runs of `bad-leader.json`, and most of two sieges, came after the load had ended.
They were the benchmark's final sweep, which asks for 32,768 names at once from each machine, and is retried. Nearly all the rest were at one seat.

| Move | What it costs a reader | Cure |
|---|---|---|
| `dawdle` | One city stayed at 0.62 s for a whole run on separate machines. By reading, races went to the best two and the nearest, so an honest server that was outrun once never met three near liars again | The third place goes in turn to every server that is near enough to win |
| Liars who delay updates | A lookup of such a name waited for up to 1.5 s, but only at three mirrors, whose five quickest operators sent no certificate | After 0.4 s a mirror asks every operator, for no version above what a quorum allows. If only liars have the certificate, the lookup still waits for the update |
| `muddle` | Every question needs the farthest honest operator, so the median rises from 0.17 to about 0.29 s | None is possible |
| `steal` | Asks in the thieves' cities wait behind claims that are delayed by 2 s | None. The report's `undelayed` figures leave those cities out |
| `omit`, `ask`, `watch` | They were not run alone. The whole simulated siege gave 0.36 s outside the thieves' cities, before any cure | |

| Real, s | Before | After |
|---|--:|--:|
| `bad-leader.json`, first 15 s of the attack | 0.69, and no leader fell | **0.84**, while four fell |
| The next 20 s | 0.52 | 0.40 |
| 20 s of `siege.json`, outside the thieves' cities | | 0.45 |
| The same, with those cities | | 2.44 |

## Overloads

**These miss their goals.** Both are real runs with `--submit`.

| | Writes told of overload after 1 s | Claims' p99 in each second after the end, s | Last second with a refused claim |
|---|--:|---|---|
| `overload.json`, after its last burst | 10% in the whole run | 3.8, 3.2, 2.7, 2.0, 1.0, 0.7 | The third |
| `blip.json` | 74% | 4.9, 3.6, 3.0, 2.0, 1.3, 0.9 | The third |

So claims take 4 and 5 s to recover. Lookups do not notice the overload, and are back 2 s after the pause. By calculation, the desks hold over a second of the road, and the ordinary load leaves only three eighths of the road to drain that.

In the pause, most late refusals that we traced were of writes that a paused seat held, which cannot be called refused. In an overload they come at its start: a client that has been served looks for nine full seats, one round trip after another.
We tried giving up after 0.6 s, if some number of seats have been full since the write began:

| Simulated | As it is | Nine | Five |
|---|--:|--:|--:|
| Twice the road: told after 1 s | 10.5% | 6.5% | 0.7% |
| The siege: claims refused for good, of 4,160 | 162 | | 284 |

Five is four liars and one busy seat, and the siege is the worse case, so **neither was kept**. Another run of the siege without the rule, but with more lookups, refused 292, so more runs might clear it.
