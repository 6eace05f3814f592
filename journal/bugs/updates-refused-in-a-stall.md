# Updates were refused long after a needed operator had been slow for a moment

**It is fixed.** [The fix](#the-fix) came after several cures that failed, and a road that is nearly full still recovers slowly. Nothing was lost, and no answer was wrong. `ark` and the Go client's `Save` try again by themselves, but `Submit` and `Update` give up.

**Found by** [the short siege](siege.md), which failed at 0f1c99e by one of the victims' 88 updates. In that run 19 of 1,800 updates were refused.

**The cause.** An update holds its room at a seat until nine operators have stored its bundle, and a seat has room for 0.9 s of its lane. Beside four silent liars, one slow operator holds up every seat's bundles, and clients then hedge to more seats.
So all are soon full, and say "overloaded", though the lanes are mostly idle.

**What was tried, and undone.** Every update that found no room kept its place and waited, up to 10 s of the lane, and sources took turns. In the first form of that, [the fourteenth attack](../attacks-on-the-fixes.md#the-fourteenth) had a mob starve an owner, which was mended.

These are all the sieges that were run, on AMD EPYC machines. Those after a semicolon ran on 16 cores beside other work, and the rest alone on 32, in turn. The victims' updates all completed.

| Siege | Code | Result | Updates refused in the attack | Their p99, in s |
|---|---|---|---|---|
| 60 s | As it is, at 6567bc0 | passed five times | 0, 0, 1; 0, 10 of 1,800 | 4.6, 4.3, 5.4; 4.5, 7.1 |
| 60 s | With waiting | passed five times, and **failed** once | none | 5.2, 4.7, 5.1; 5.2, 6.5, 6.1 |
| 180 s | As it is, at 6567bc0 | passed three times | 0, 1, 7 of 5,400 | 5.2, 3.9, 6.8 |
| 180 s | With waiting | passed twice, and **failed** once | none | 9.0, 6.2, 6.5 |

Both failures were for being slower 10 s after the attack than before it. Then [the check of the promises](../wide-check.md) showed worse, with seed 10201. In `three-thieves` the line never drained once a fault had made one, and the median update took 4.3 s, where it had taken 1.3 and 1.9.
In `thieves` it took 11.8 s, where it had taken 3.6 and 4.9, and 140 updates had no outcome in 30 s. By reading, an update that waits is hedged to up to five seats, each of which then bundles it too, and that keeps the wait long. The refusals are what stops that.

A queue that keeps itself going is worse than a refusal. A cure would first have to stop seats from bundling each other's hedges, which they do so that liars cannot hold an update back.

**What has shrunk it.** The default lanes of updates are three times as wide as in those runs, and the room is 0.9 s of a lane where it was 0.6. So the same load fills a seat in 4.5 times as long.
Beside all of `delay`, on a simulated clock, no update of 2,000 a second was refused, where 25 to 36% had been. [Having seats wait for each other's hedges](../admission.md) was tried too, and gained nothing.

**Two more cures that failed.** These are single runs on a simulated clock, at a scale of 0.04, with 4,900 updates a second and lanes of 1,500,000. Four liars were silent, and one honest operator was cut off for 6 s.

| Refused, of about | 1,120 in the stall | 950 in the next 5 s | 2,050 in the 10 s after that | Median then |
|---|--:|--:|--:|--:|
| Before [endorsing by bundle](../endorsing-by-bundle.md) | 4 | 139 | 506 | 3.4 s |
| With it | 10 | 165 | 525 | 3.4 s |
| An update gives its room up once it is bundled | 0 | 62 | 443 | 4.1 s |
| No second copy while the seat's own earlier bundles are overdue | 0 | 70 | 409 | 3.3 s |

So **the refusals outlast the stall**, and had not ended 15 s after it. A count of what seats bundled showed why. The road stayed full, at 420 items a second, of which only 130 were first copies, where owners offered 196. The rest were hedges and repairs.
By reading, the operator that was cut off serves its lanes no faster than they fill, so its receipts stay late, and that brings more copies. Beside all of `delay` the same load was still being refused 5 to 10 s after the attack, with either cure or none. Both were dropped.

## The fix

A trace confirmed that reading. The slow operator's lanes stayed full for as long as the load lasted, and it dropped 180 bundles a second. There are three new rules.

- **Eight.** A bundle of updates that eight have stored takes no time of its lane or the road.
- **Length.** An update that needs no check takes only its length.
- **Room.** In a stall, updates that have left the seat take none of its room, up to what a peer's queue holds.

These are single runs of prototypes, on the simulated clock as above. About 1,000 updates were sent from 10 to 15 s after the stall, which is 47% of the road.

| Rules | Cut off | Refused then | Median, s |
|---|--:|--:|--:|
| None | 1 | 170 | 3.4 |
| Room, and a busy seat relies on its peers' bundles for longer | 1 | 108 | 3.9 |
| Length | 1 | 0 | 1.7, and rising |
| Eight | 1 | 0 | 1.1 |
| Eight and room | 1 | 0 | 0.45 |
| Eight and room | 3 | 101 | 3.6 |
| **All three** | 1 | 0 | 0.44 |
| **All three** | 3 | 0 | 0.66 |
| All three, at 76% of the road | 1 | 0 | 1.4 |
| All three, at 91% | 1 | 57 of 2,083, and falling | 1.9 |

On real processes at 47%, in one run, none was refused, and the median of the 14 s after the pause was 0.5 s.

**The cost.** By arithmetic, liars who show different bundles to each four honest operators can have the others check 2.25 times what their lanes of updates carry. A lane also carries about three times as many copies of small updates.

**What is left.** At 91% of the road, refusals outlast the stall by more than 15 s. Next, try having a seat bundle first copies before hedges and repairs.

**The tests.** In internal/core/desk, `TestUpdatesAreNotRefusedWhileANeededOperatorIsSlowForAMoment` and `TestUpdatesAreNotRefusedWhileANeededOperatorIsSlowForSixSeconds`. In the simulator, `TestUpdatesRecoverFromAPauseBesideSilentLiars`, with a mutation for each of the first two rules.
