# At 64 kbit/s, a new reader of 13 operators does not get a long chain of rosters

**It is open.**

**Found by** a tester, a model.

**How it showed.** On a real link with 40 changes, no lookup succeeded in 150 s. On the simulated clock, with 12 changes and packets of 1,500 bytes, `ark roster show --timeout 10m` gives up within a minute, at 128 kbit/s too.

**The causes,** from a trace of that command:

1. The first lookup is slow, so it is hedged, and within five seconds all 13 operators are connected. Each sends its own copy of the chain, of 42 kB.
2. A connection then waits for seconds between two packets, and a message counts as arriving for only one. So the reader stops waiting.
3. If it does wait, the answers to its earlier asks are queued behind each copy. They fill the link for longer than the next lookup's five seconds.

**What was tried.** [The patch](../../experiments/progress/chain-from-every-seat.patch) lets a message count as arriving for five seconds, waits for the queued answers, and hangs up on all but `KEEP` of the seats that are sending the chain.
These are runs of the patch's own test on the simulated clock, with the times of those that succeeded.

| Copies that go on | 128 kbit/s | 96 kbit/s | 64 kbit/s |
|---|---|---|---|
| without the patch | 0 of 2 | 0 of 2 | 0 of 4 |
| all | 0 of 2 | 0 of 2 | 0 of 4 |
| five | 2 of 2, in 27 s | 2 of 2, in 32 and 35 s | 1 of 4, in 56 s |
| one | 2 of 2, in 10 s | 2 of 2, in 23 and 73 s | 2 of 4, in 74 and 150 s |

It was not kept. The next lookup is hedged in its turn, and each new connection brings the last two changes, of 9 kB, to be compared. So the link fills again, and success is a matter of luck.
With one copy, a liar could also be the one that is kept, and hold the refusal back by sending slowly. A cure must probably stop a reader from hedging while its own link is full, which it cannot yet tell from slow servers.

A current `genesis.rosters` avoids the fetch.

**The test.** `TestThirteenCopiesOfALongChainCrossASlowLink` in internal/cli/bulk, which is expected to fail.
