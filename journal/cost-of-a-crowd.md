# The cost of a crowd

**The problem.** `crowd.json` at a tenth was too much for 32 cores, and at the full rate it collapsed. A mob could also take an operator's processor with nothing but handshakes or lookups.
The machine and its noise were as in [lookup-tail](lookup-tail.md).

## What clients pay

At 0.03, the generator spent 35% of its time on operators' signatures, 14% on TLS and 11% on racing 13 TCP connections.

| Option | Measured | |
|---|---|---|
| Verify the nine signatures of an answer or a quorum as one batch | 220 µs, not 345. Signatures fell to 26% of the generator's time | chosen. ZIP-215 gives a batch the same verdict. It makes 24 kB of garbage |
| Gather a light reader's lookups for an eighth of an answer's usual time, at most 25 ms | not apart | chosen. Its mirror gathers for as long anyway, and a lone lookup still leaves at once |
| P-256, not X25519, for anonymous clients | 517 to 535 µs for both ends, not 573 to 608 | chosen |
| Authenticate statements with a key shared with the reader | not built | a saved lookup would convince nobody else |
| Put the ask in the first packet, or use no TLS | not built | it would show every observer the name's hash |

Together they took the generator from 2.5 cores to 2.3, which is less than we hoped. A one-shot client still costs itself about 3.5 ms, nearly half of it for the race, and a long-lived one verifies
nine signatures for each of its mirror's 40 questions a second. Neither matters to a real client. Both matter to a generator that plays thousands.

## What operators pay

Most of an operator's cost for a small crowd is fixed: 13 mirrors put 40 questions a second each. Handshakes were 9% of its profile. So the change here is bounds, and no saving.

**Handshakes.** 64 addresses that opened 506 connections each took 6.6 s of one operator's processor, and stalled its writes. A listener now begins 1,250 a second for each core. Each source has one connection in
that queue at most, so a newcomer waits for one handshake of each address, and not for the mob's thousands. A count bounds the time only if handshakes cost alike, so dear curves and certificates are refused.
A mob can save up five seconds of its turns by delaying its hellos, and one of some thousands of addresses makes newcomers wait too.

**Lookups.** The mirror inside an operator has a rate. No source may have used more lately than is left in that budget, so the heaviest are refused first, and turn to another mirror.
We first compared what a source had *under way*. A mob's answers come back in waves, that number fell to nothing between them, and the test's modest reader was refused. A mob that asks in step can still empty the budget for some milliseconds.

Both bounds have tests under a simulated clock. Neither has been measured under the attack that prompted it.

## The generator

It made 400 MB of garbage a second at 0.05, and collected twice a second, for up to 250 ms. Real clients share no collector. With ten seconds' worth reserved, collecting fell from 8% of its time to under 1%;
the gain in latency was lost in the noise. It had at most 6,600 sockets open, so it seems to have run out at 0.1 only because its clients were stuck, and it is still one process.

| `crowd.json` at 0.05 on 16 cores, with phases of 5, 10, 8 and 8 s | Headline, ms | Lookups' worst p99, ms | Sent late, of 420,000 |
|---|--:|--:|--:|
| Without the reserve | **void**; 1,933; 1,860 | 9,110; 660; 705 | 284,870; 30,022; 48,114 |
| With it | 2,572; 1,704 | 926; 717 | 45,481; 19,513 |

Those runs kept 13 to 14 of the 16 cores busy, 7 to 8 of them for the operators, so they measure the machine too. We did not find what set the first one off. **A tenth on 32 cores has not been run again.**

## The full crowd

On 13 machines of 6 cores, `crowd.json` held at a quarter (1,778 ms), tipped in its last phase at 0.4, and collapsed at once in full. The profile of the collapse showed two faults that made it worse.

- **A small reply could be given a megabyte's buffer**, and was charged for it. A few hundred readers then filled the pool of 256 MiB, and were closed for it. Buffers are now [kept by size](../internal/net/transport/buffers.go).
- Every writer's first ping had the operator parse its own build information, and send a checkpoint's certificate. A ping now does neither.

Neither is the limit. At 0.4 a central seat took 2,000 handshakes a second, and its machine was full: half for the operator, and nearly as much for the kernel and the tunnel, which handle every small packet.
A claim costs each of five seats three messages and their acknowledgements, and a one-shot client adds a handshake at each.

| Way out | |
|---|---|
| Standalone mirrors | take the lookups only. A one-shot client has just the genesis file, which lists no seat's relays, so it writes to operators |
| Readers gather for 50 ms and not 25 | not built. It would spare a third of the asks, by calculation, and cost every lookup 12 ms |
| **Three shards** | chosen. They divide handshakes, lookups and the loop alike. The full crowd then [holds](reports/second-core.md#the-crowd) |

With every writer one-shot, 20,000 handshakes a second for each of five seats, the generator ran out of sockets and 3 to 7% had no outcome. Listing relays in the genesis file is what we would try next.
