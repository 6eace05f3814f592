# Under load, a client's oldest claims could wait for over 20 s while its newer ones were served

**It is fixed.**

**Found by** a model that read the documents, in [the tail of clients that stay](../beside-determined-liars.md#the-tail-of-clients-that-stay).

**The cause.** A write that has been refused twice backs off for up to 2.4 s. Each place that a seat freed meanwhile went to the client's newest write.

**The fix.** The writes that have found no room, and whose callers wait, stand in a line. One whose turn has come changes places with the oldest, so no more is sent than before. An earlier line also shortened the rests of full seats, and was not kept since that might add to an overload.

**The cost.** In an overload, new writes wait behind old ones. The order is only a part of [a siege's tail](determined-liars.md), and no siege has been timed with the line.

**The test.** `TestAClientsOldestClaimDoesNotStarve` in client. Without the line, 12 of its 240 claims took 10 to 20 s in one run.
