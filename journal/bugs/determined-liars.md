# Four determined liars hold up a landrush for many seconds

**It is open.** Nothing is lost, and no answer is wrong.

**How it shows.** [On separate machines](../beside-determined-liars.md#the-whole-workloads), the claims' p99 is 14 s in `bad-leader.json` and 23 s in `siege.json`. With `--submit` the first has 12% refused at the start of the attack. [That was 70%](../at-the-full-rate.md), for as long as it lasted.

Those figures are of 95d457b7. [One schedule of hedges and a fair queue](../one-schedule.md) have since about halved the p99 on one machine. [Asking five seats in turn](../five-at-once.md) has brought it near to its limit where operators have room to spare. On separate machines the seats still let in less than a landrush, since their loops and [their own links](../flights.md) are full.

**On separate machines it was not cured.** [On 6eac5f6c](../final-runs.md#4-the-final-code) three runs of `bad-leader.json` had a p99 of 2.5, 4.7 and 29 s in their last phase, `bad-neighbours.json` had 27 s, and `siege.json` 9.2 s. Beside starved honest operators, a third of the claims or more have no outcome.

**The collapse beside a starved operator is cured** by [a window for each lane](../windows.md). The final code has not run on separate machines. What stays open is that liars fill their holders' links in `bad-neighbours.json`, that the attack's first seconds are slow, and that the p99 is above its aim. [The recovery from a power cut](power-cut-beside-liars.md) has a page of its own.

**The cause.** The liars' lanes and their mob keep the road full, so the backlog from each fall of a leader and each end of an epoch drains slowly. Most of the tail was in the retries of clients that stay.
[The collapse](../the-collapse.md) and [its sequel](../beside-determined-liars.md) have the causes that have been cured.

| Cure | Verdict |
|---|---|
| Lanes twice as wide | On a simulated clock, against a weaker gang, nothing was refused. Operators of 8 cores could not fold what the liars then sent |
| Lanes a quarter wider, and a road of eight lanes | Kept |
| A lane gets no more than a seat's own window | [It kept the windows narrow for good](../admission.md) |
| No lane gets much more than the fifth busiest | Kept |
| A lane pays for what its writes really cost: forgeries, new points and copies | Not tried. It would let the road be wider |
| A client gives the room that a seat frees to its oldest write, and rests less | Kept, as [credit](../one-schedule.md). It now applies only beyond a backlog of ten seconds |

**[A backlog now waits at the desks](../a-backlog-waits.md)**, so that cause is gone. Where an honest operator lacks cores, the registry carries less than the landrush, and the backlog grows until it is refused.

**[Copies crowd out the honest seats nearest to the liars](../the-busiest-seat.md)** on links of half the guide's speed. A floor under the brake gained nothing with real processes, and too little in the simulator.

**The test.** `TestRushBesideLiarsWhoFillTheSharedRate` is expected to fail. It shows only the full road: beside a mob as large as the landrush, 57% of the honest claims have no answer.
No queue can pass it. Its 13 honest clients each ask for nearly four times what one of the mob's 64 addresses does, and the simulator has no front to fine the mob for its forgeries.

`TestRushBesideAStarvedOperatorThatLiarsShun` showed the starved operator, with 9,800 claims saved in a second where it demands 15,000. It now passes.

**[A fine for each claim that opens to a forgery](../../experiments/progress/determined-liars.patch)** made the first test's 57% into 65%. Honest seats bundle the mob's forgeries too, and cannot tell them from true claims.

**What to try next.** A lane of updates [pays less for a copy](updates-refused-in-a-stall.md#the-fix), which is untried for claims. It cannot pass the test alone: by arithmetic the landrush and the mob already exceed the links, so the mob must be refused.
