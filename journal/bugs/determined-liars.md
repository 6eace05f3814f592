# Four determined liars have most of a landrush refused

**It is open.** Nothing is lost, and no answer is wrong.

**How it shows.** [On separate machines](../at-the-full-rate.md), `bad-leader.json` has about 70% of its claims refused for as long as the attack lasts, and `siege.json` has a p99 of 27 s.

**The cause.** The liars' lanes and their mob keep the road full, and the honest seats' share of it is less than a landrush needs. So the backlog from four falls of the leader, and from each end of an epoch, never drains, and hedges and retries add to it. [The collapse](../the-collapse.md) has the causes that have been cured.

| Cure | Verdict |
|---|---|
| Lanes twice as wide | On a simulated clock, against a weaker gang, nothing was refused. Operators of 8 cores could not fold what the liars then sent |
| A lane gets no more than a seat's own window | [It kept the windows narrow for good](../admission.md) |
| A lane pays for what its writes really cost: forgeries, new points and copies | Not tried. It would let the road be wider |
| No lane gets much more than the fifth busiest, whatever the queue | Not tried |

**The test.** `TestRushBesideLiarsWhoFillTheRoad` is expected to fail. It shows only the full road: beside a mob of half the landrush, 52% of the honest claims have no answer.
