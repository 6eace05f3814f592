# Under load, a client's oldest claims can wait for over 20 s while its newer ones are served

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** a model that read the documents, in [the tail of clients that stay](../beside-determined-liars.md#the-tail-of-clients-that-stay).

**The cause.** A write that has been refused twice backs off for up to 2.4 s. Each place that a seat frees meanwhile goes to the client's newest write.

**What was tried.** A line of refused writes, with shorter rests for full seats, cut the p99 of a short siege from 27 to 16 s on the simulated clock. On separate machines a regression could not be ruled out, so it was not kept.

**What to try next.** The line alone, with the rests as they are, so that no more is sent. Failing that, a seat could keep a refused claim's place for its source.

**The test.** `TestAClientsOldestClaimDoesNotStarve` in client is expected to fail. In one run 12 of its 240 claims took 10 to 20 s, where none need wait for much over 5.
