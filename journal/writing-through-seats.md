# Writing through seats

A client used to connect to all 13 operators, send each of them every record, and put a certificate together from their receipts. With lanes it
sends a record to a few seats, any of which returns the certificate, and it must keep a new name to itself until its notice has a lead. That leaves the client four
choices: which seats, which of them first, when to let the name out, and what to do when nothing comes back. And a [crowd](crowds.md) of clients that each made 13
handshakes had been enough for an outage.

## Which seats: race TCP, and shake hands with the winners

The genesis file says nothing of where a client is.

| | Handshakes for a write, a lookup | |
|---|---|---|
| Connect to all, as before | 13, 13 | measured below |
| Pick at random | 5, 2 | not built: the three round trips of a cold lookup would average about 140 ms each by `wan.json`, where the nearest takes 10 |
| **Race TCP connections, and drop the losers** | 5, 2 | chosen |

A loser is dropped before its TCP handshake ends, so its server's process never hears of it. The client pays, though. In the generator's profile the 13 dials took 16% of the
CPU, and the handshakes 18%. So a reader still sends a first packet to every operator, unless two mirrors answer within 25 ms.

A reader shakes hands with two servers at once, and asks the second as soon as it is there, unless the first has answered. By `wan.json`, waiting for the first to fail would put a reader in
Ashburn, whose operator lies, at 600 ms or more instead of about 400. If both fail, two more are sought, until more operators are connected than can lie. A writer seeks more seats when it is short of them,
but not once five say that they are overloaded. A connection with no request for two minutes is dropped.

| On one core of a busy machine, both ends together, three runs | µs | kB allocated |
|---|---|---|
| A handshake with X25519 and ML-KEM, Go's default | 586 to 638 | 127 |
| With X25519 alone | 414 to 477 | 79 |
| With P-256 | 343 to 418 | 81 |
| Making a Client that never connects (two runs) | 62 to 130 | 31 |

Anonymous clients now offer no ML-KEM. Someone who records their traffic and later has a quantum computer will learn which names' hashes they looked up, as the server did
at the time. Operators keep the hybrid between themselves. The difference between the two curves is about the size of the noise, and X25519 was kept.

Four of a write's five certificates are dropped in the transport, by their first 48 bytes, without being copied or decoded.

## Which first

A liar can answer pings quickly, return every certificate, and bundle nothing, which costs each write 150 ms. The client can see only how long whole writes take. It starts with the nearest
seat, and gives another a single write after 2, 4, 8 and at last every 512 writes. A seat that beats the favourite's present times by 60 ms takes its place.

A running average for each seat would be simpler, and was not built: when the load rises, the favourite's average rises, and the liars' old ones look good. Trials must also stay under one write
in a hundred, or they would be the p99. The rule has a unit test with made-up times. Its gain on a cluster has not been measured apart.

## When to let the name out

When the first seat has had the notice for 650 ms, and more seats than can lie have had it for 520 ms and a round trip. The last may be the only honest one, so it needs the
[lead](notices.md) of 390 ms and some to spare; the 650 are for a fair start among rivals. At first all had to have it for 1,300 ms, and the figures below are of that time.

A seat that refuses it or is cut off is replaced by one other. If that happens late, the notice goes to four spare seats as well, since
four liars who refused in turn at the last moment would each add a whole wait. One liar can still add one wait to a claim that was not prepared. A long-lived client then puts that seat behind the others for a while.

A client that knows only an old roster, whose rules ask for no wait, reveals its claim before it can hear of the new rules. One that is told of any wait at all hears in time if that is longer than a round trip.

## When nothing comes back

After 1, 2 and then every 4 seconds, another seat is named first and the record goes to four more. Those retries come from a budget of a tenth of the writes, and eight a second. A seat that refuses
is sent nothing new for the time that it names. When five are resting, a write that has not left is refused on the spot. That replaces the old throttle, which dropped a share of the writes at random.

## Measured

`crowd.json` on `--wan wan.json --network packets --loss 0.1`, with its four liars and a wait of 1,300 ms. Everything ran on 16 cores of a machine whose other 16 were overloaded by other work, and in every run
the generator sent more than 4% of its operations late. The runs were not alternated. Times are p99 in ms, of the worst phase after the first.

| At a scale of 0.02 | Prepared claims | Other claims | Updates | Lookups | One-shot lookups | Generator: cores, MB/s |
|---|---|---|---|---|---|---|
| Five seats, but connected to all 13 | 2,114 | 3,293 | 1,589 | 2,441 | 2,228 | 2.8, 23.8 |
| Connections as needed | 1,548 | 2,736 | 848 | 852 | 864 | 2.1, 16.6 |
| And a ripe notice stays ripe | 987 | 2,736 | 729 | 492 | 639 | 2.0, 13.6 |

Each row is one run. Another of the second row gave 1,597 and 2,605 for claims, and 934 in one phase for one-shot lookups. In the last run, prepared claims with no rival took 573 ms, and others with no rival 2,228 ms. A one-shot claim that was not prepared took 260 to 280 ms more at the median, which is about two round trips to its fifth seat.
The slowest one-shot lookup took 938 ms, so that run met the aim of 700 ms for a cold reader at p99, and not always. Nothing was refused or unresolved.

**At a scale of 0.05 the run collapsed** (one run, with profiling): a p99 of 30 s, 13,741 of 968,010 operations refused and 2,951 unresolved, and no wrong answer. The operators take over 7 cores even at 0.02, the forwarder 2,
and the generator got 3, ran out of sockets, and sent two thirds of its operations late. Checking signatures took 22% of its time. We have not shown whether the clients' retries made it worse.

`blip.json` at 0.05, one run: five operators paused for 5 s, nothing refused or unresolved. Writes begun 1 s after the resume took their usual time, and lookups begun 3 s after it were within 460 ms.

## What went wrong

- **A seat without a quorum took notices.** For a second after its links broke it still counted its peers as present, and what it sent them was dropped. The test of a cluster without a quorum saw the name revealed. A peer
  whose link is down now stops counting at once.
- **Hanging up on a forger cost every prepared claim its notice.** In the first seconds after the bell a lying seat sent each client a forged certificate. The client hung up, counted the notices on that connection as lost, and
  waited again: 1.6 s at p99 instead of 0.6. Any liar could have done the same by hanging up itself. Now a seat that has had a notice for the whole 1,300 ms counts for good, and a proven liar's leaving changes nothing.
- **A write that no seat would take was refused after 15 s instead of 5**, since each refused notice restarted its clock.
- **A client that had written never tried a mirror**, because its seats were enough for lookups. One that keeps reading now dials the nearest.
- **Two goroutines following one change of roster** could find its certificate signed by a retired key. The race was old, and a certificate and the news of the change now arrive together.
