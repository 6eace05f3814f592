# Lost packets, when a quorum has no voter to spare

**The problem.** Beside four liars the claims' p99 was 1.07 to 1.13 s, against a goal of 1.1. We were looking for a hop or a wait to take off a claim's path. By `wan.json`, its seven hops take at most 803 ms with four seats silent, and the timers add about 70. The simulator's p99 was 1,187 ms, so a quarter was neither.

It was loss. TCP sends a lost packet again a round trip later, and holds up all that follows it. At one packet in a thousand, a connection with 125 votes a second and 250 ms of round trip is stalled 3% of the time. With all 13 voting, the quorum does without that voter. With nine, every stall on a long link delays everyone.

**The cure** is forward error correction across the connections that two operators already have, in [package braid](../internal/net/fec/link.go). The core, and all that is signed, are unchanged.
Over real TCP on one machine it took the p99 from 1.26 to 0.98 s beside four silent seats, and from 0.95 to 0.88 beside careless liars. It has not run on separate machines.

## Each way alone

[A model](../experiments/lost-packets) gives the simulator's real operators connections that stall in that way. It offers 500 claims a second for 40 s, each of which counts as 40 in bytes and packets. Its clients are connected already. These are single runs with one seed, and we take p99s within 40 ms of each other for equal.

| Seats 1, 4, 7 and 10 are silent | p50, ms | p90 | p99 | Bytes a claim, among the nine | Packets |
|---|--:|--:|--:|--:|--:|
| As it was | 872 | 1,032 | 1,187 | 5,695 | 4.44 |
| With no loss: the floor | 811 | 861 | 875 | | |
| No loss of votes | 827 | 935 | 1,110 | | |
| No loss of proposals | 875 | 1,033 | 1,187 | | |
| No loss of bundles | 864 | 997 | 1,095 | | |
| Spares of batches and reports | 829 | 935 | 1,109 | 5,784 | 4.52 |
| Spares of batches and blocks | 825 | 914 | 1,092 | 5,867 | 4.57 |
| Pieces over nine connections | 859 | 994 | 1,130 | 6,271 | 5.02 |
| Pieces, and spares of batches and reports | 820 | 886 | 1,056 | 6,358 | 5.13 |
| **Pieces, and spares of batches and blocks: chosen** | **815** | **869** | **967** | 6,435 | 5.17 |
| … and of reports too | 815 | 869 | 970 | 6,438 | 5.20 |
| … and of reports too, over five connections | 814 | 867 | 967 | 6,951 | 5.53 |
| … with shares on four connections | 817 | 870 | 995 | 6,439 | 5.21 |
| … with reports and blocks every 8 ms | 811 | 870 | 1,002 | 6,649 | 5.38 |

A **spare** is a second copy that rides in the packets of the next bundle. It gains all that a lossless channel of votes would, for 2% more packets. [Sending every vote on two connections](third-core.md#on-real-machines) had been given up for its packets.

**Pieces** are up to eight parts of a bundle and their XOR, each on another connection. A bundle has about 17 packets, so on any one link 1.7% of bundles lose one, which alone is enough to set a p99. More connections without the XOR gave 1,091 against 1,096.

Neither does much for the p99 alone, since the other kind of stall then sets it.

## When they are sent

| With all 13 voting | p50 | p99 | Bytes | Packets |
|---|--:|--:|--:|--:|
| As it was | 544 | 598 | 9,522 | 7.62 |
| Spares | 541 | 594 | 9,904 | 7.92 |
| Spares and pieces | 539 | 588 | 10,769 | 8.86 |

We first built both to be always on. Real operators then ran on a simulated clock beside the four *careless* liars of `claims.json`, with 2,000 claims of 4 kB a second for 25 s, once each. The p50 fell from 672 to 651 ms and the p99 from 864 to 844, for 18% more bytes and 19% more packets.
**We had expected ten times that gain.** But careless liars cast many true votes, if late, so a quorum there usually has a voter to spare.

So an operator counts the peers whose prepares trail a quorum's by more than six blocks. It sends spares while two do, and pieces while four do. A day without faults pays nothing.
Liars can turn both on by falling silent, which also spares the links their own shares. They can turn both off by sending prompt prepares and nothing else, and a stall then costs what it did before.

## As built

The code before the change (78ca2cee) and after it (a60f9f1c) ran in turn, three times each, on 32 quiet cores of an AMD EPYC, with `arklab bench --wan wan.json --network packets --loss 0.1`. There were 1,200 claims of 4 kB a second, from 104 connected clients. The careless liars of `claims.json` ran for 18 s of that, and were then killed for 24. No claim was refused, and no promise broken.

| ms | Before: p50 | p99 | After: p50 | p99 |
|---|---|---|---|---|
| Beside careless liars | 705, 700, 696 | 967, 954, 922 | 688, 684, 688 | **901, 836, 885** |
| With those four dead | 950, 922, 926 | 1,286, 1,229, 1,262 | 856, 848, 848 | **983, 983, 967** |
| The same on a simulated clock, at 2,000 a second | 889, 897, 905 | 1,204, 1,229, 1,204 | 840, 840, 836 | 983, 975, 991 |

**It has a price.** Over a whole run the operators together took 10.0 to 10.8 cores against 8.8 to 9.5, and the network carried 7.4 to 7.6 million packets against 5.8 to 6.5. On the simulated clock, the bytes between operators rose by 17%, and by 30% at 300 claims a second, where bundles have fewer parts.

So it may not pay where processors or packets are the limit. Nine operators and the network on only six cores, at 500 claims a second, had a p99 of 1,262, 1,335 and 1,270 ms before, and 1,270, **2,572** and 1,098 after. The forwarder was 130 to 240 ms late in those runs, which voids them as times, but they are a warning.

## Waits and hops that stay

| Idea | Why not |
|---|---|
| Shares with the commit vote | It opens a claim before its place is fixed, unless nine shares are needed. Then a claimant who deals only five good ones could stop the fold |
| Choosing the leader by distance | By calculation, the best seat gains nothing over Zurich with all 13, and 38 ms with these four silent |
| Shorter timers | Reports and blocks twice as often gained 6 ms at the median, for 3% more bytes |
| Datagrams with an erasure code | They would need a port, a congestion control and a lab of their own. Not tried |
