# A route that grows longer in a rush passes for a full link

**It is open.** It costs time, and no answer is wrong. It needs an operator that every quorum must include, so four others must be down or lying.

**Found by** a tester, a model, on restoring a test that had been eased with [the feeds](../feeds.md).

**How it shows.** In the simulator's landrush beside four silent liars, the round trip to one honest operator grows by 300 ms. The registry falls from 20,000 claims a second to 3,000, on idle links, and was still there 50 s later. If the route is that long from the start, every claim is answered. 95d457b7 falls to 1,000 a second in the same scenario. Each ran once.

**The cause.** A feed takes its least round trip for the distance, and any more for a queue that it has caused. So it narrows its window. The distance rises by 2.5 ms a second, and so needs two minutes for 300 ms.

**What was tried.** At 10 ms a second, as the windows had it, the distance is learnt in 30 s. The rush fails all the same, and a true queue passes for distance too: on a halved link its median grew to 186 ms, where `TestRushKeepsTheQueueOnAFullLinkShort` allows 160.

**What stands in the way.** One sender cannot tell a longer route from a queue that the other seats and the clients keep up. All feeds to a peer would have to pause together for a round trip, as BBR's senders do, and take what they then measure for the distance.

**The tests.** `TestRushWhileARouteGrowsLonger` in the simulator and `TestALongerRouteSoonCountsAsDistance` in internal/core/lanes are expected to fail.
