# The links: TCP as it comes, TCP tuned, and QUIC

## The problem

Over [real packets](packets.md) the worst seconds followed a jump in load, and nobody had weighed the transport against anything. [experiments/links](../experiments/links) plays one channel's traffic over
many separate links, with 150 ms of round trip and 0.1% loss: 12 to 22 s of quiet, and then a bell, and 30 s at about the rate of 20,000 writes a second. It reports how much later than 75 ms each message comes.

All figures are from 16 cores of a shared AMD EPYC virtual machine, with Linux 7.3 and quic-go 0.66. **Cubic, which most machines have, was not measured**, since this one does not allow it. Reno stands for the controls that go by loss.

## Between operators

Lateness in ms, from one run with 16 links of votes (2 kB every 12 ms) and one with 10 of bundles (5 kB every 8 ms) for each row. The first 2 s are few messages, and their figures vary from run to run.

| | Votes: p99 | p99.9 | Bundles: p90 of the first 2 s | p50 later | p99 | p99.9 |
|---|--:|--:|--:|--:|--:|--:|
| TCP with Reno | 641 | 867 | 2,074 | 4,516 | 19,503 | 22,571 |
| QUIC, one stream | 178 | 249 | 62 | 1,410 | 9,872 | 10,840 |
| QUIC, a stream for each message | 273 | 570 | 48 | 3,284 | 14,809 | 16,894 |
| TCP with BBR, as we had it | 245 | 361 | 197 | 1 | 264 | 418 |
| … with thin-stream timeouts, and an RTO from 20 ms | 245 | 361 | 211 | 1 | 271 | 425 |
| … with `TCP_NOTSENT_LOWAT` | 213 | 361 | 200 | 1 | 264 | 418 |
| … restarted every 5 s | 129 | 177 | 199 | 1 | 145 | 161 |
| **… and warmed: chosen** | **129** | **177** | **2** | **1** | **145** | **161** |
| … and all sent on two connections | 4 | 20 | 2 | 1 | 2 | 97 |

- **A control that goes by loss cannot carry the bundles.** At this loss and distance it settles near 400 kB/s, whatever the link. quic-go has only that kind. So a connection that lasts asks for BBR, and a server warns if it may not.
- **Half of BBR's tail was not loss.** We had blamed tail losses and the RTO, but those options changed nothing, and the tail was there with no loss at all. Every 10 s BBR holds its window to four packets, for 200 ms and a round
  trip, to measure the path without its own queue. Our links build none. Choosing the control anew resets that clock and keeps the window, so a connection does that while it has nothing waiting. One that fills its path is left alone.
- **The bell finds a small window.** With 250 ms and no loss, the median bundle of the first 2 s was 290 ms late. An operator now opens each link's window with padding, a part of the window at a time, and that bundle is 3 ms late.
  BBR keeps what it has learnt while the link is quiet. It costs about a megabyte for each peer, once, which a short benchmark counts among the bytes between operators.
- **What is left is one round trip for each lost packet.** Only a second copy removes that: see below.

Votes, bundles, repairs and drafts already had [a connection each](lanes.md), so no bulk stands before a vote in any socket. They still share the host's uplink, and nothing here gives votes priority there.

QUIC also cost twice the CPU for each message (312 to 373 µs against 156 to 175, both ends, on loopback, with the tool's own timers), and over three times with a stream for each.

## In the whole system

Thirteen operators with the four stock liars, over packets, with data in memory to keep a shared disk out of it: 12 quiet seconds, and then 1,500 prepared claims a second, of 1 to 2 kB each, to load the links more than the cores.
The builds were 92179fe without and with this change, in turn. These are the runs in which the generator kept its times; p99 in ms.

| | Runs | Claims, first 2 s | Claims, next 20 s | Updates | Lookups |
|---|--:|--:|--:|--:|--:|
| before | 6 | 518 to 573 | 483 to 506 | 510 to 541 | 336 to 364 |
| **after** | 4 | 524 to 549 | **457 to 467** | **465 to 500** | **322 to 340** |
| after, with no loss | 1 | 518 | 418 | 418 | 315 |

**The gain is some 30 ms, far less than on one link.** A quorum waits for its farthest members, so most links have time to spare, and the liars set the rest of the tail. At the bell the gain is within the noise.
In two runs each of `landrush.json --scale 0.1`, uncontested claims went from between 1,122 and 1,147 to between 1,081 and 1,114, over its three phases. **The headline did not move**: 1,696 and 1,704 before, 1,655 and 1,770 after. Races set it.
The full rate, where the links carry more, has not been measured.

**Other runs collapsed**, to a p99 of 1.3 to 28 s: of all 28, at this commit and earlier ones, 4 of 16 with the change and 1 of 12 without. In each the generator fell behind while our processes got less CPU than usual. We then
watched the cores, and saw other work come and go on them. None of the 8 watched runs with the change collapsed, and the one without had such company. That is the likely cause, but it is not proved for the first four.

**Sending twice was not built into the registry.** A run with no loss shows the most that it could gain: about 40 ms later on, and nothing at the bell. It would double the bytes and the system calls between operators, and the cores are
what limits us at the full rate.

## One-shot clients

To connect, send 300 bytes and read 3.3 kB, over 150 ms, with 60 clients for 25 s:

| | p50 | p99 | p99.9 | p99 at 1% loss | CPU, both ends, on loopback |
|---|--:|--:|--:|--:|--:|
| TCP and TLS | 457 | 487 | 1,071 | 1,468 | 1.8 ms |
| QUIC | 306 | 322 | 764 | 762 | 3.0 ms |

**Here QUIC wins a round trip, and we still kept TCP.** A new client does not know which seats are near. It [races 13 TCP connections](writing-through-seats.md), which cost the servers a packet each, and shakes hands with five.
That race also hides a lost SYN, which is the second in TCP's tail. QUIC's first packet is the handshake, so the same race would cost 13 of those, each dearer.

And the round trip can be had without it. What a claim waits for is its notice, which is no secret, so that now **rides in the TLS hello**, and reaches a seat as soon as QUIC would bring it. With 250 claims a second, all one-shot, in one run each, of which the second also has the tuned links:

| | p50 | p99 | p99 in the 11 cities other than Reykjavik and Ashburn, whose own operators lie |
|---|--:|--:|---|
| the notice after the handshake | 1,155 | 1,409 | 1,221 to 1,384 |
| **in the hello** | **1,028** | **1,344** | **1,081 to 1,237** |

The median is now within 25 ms of a connected client's. Updates and lookups still pay both handshakes, but to the nearest server, which is some 20 ms; a name or a record should not go out before the server has proved its key.
TCP Fast Open was not tried: it needs a cookie from an earlier visit, and would put a hello in all 13 packets of the race.
