# Measuring an operator before the rush

## The problem

The roster's rules say how much each seat may write, and every operator must be able to carry all of it. One that cannot is well on every quiet day, and falls behind in the first rush, when it counts among the four faults.
Our own operators found out by running the benchmark. An operator who is not ours has one machine, and a registry that is already live. So `ark operator check` now measures that machine.

## What the rates need

One function, `fitness.NeedsOf`, turns the rules into needs. It assumes that every lane is full of the smallest writes, since the rules allow that. For 13 seats and the rules of the day, which allowed 45,500 writes a second:

| Part | Need | From |
|---|---|---|
| Each peer, each way | 5.4 MB/s | one seat's lanes, a share for every claim, and the leader's blocks |
| Round trip to a quorum | 300 ms | `FetchAfter`, the shortest timer that waits for a peer |
| fsync | 8 ms, nine times in ten | `BatchEvery` |
| Disk | 66 MB/s; room for ten minutes of that rush, and for a copy of the ledger | all lanes to the write-ahead log, and 450 bytes a version |
| Memory | 2 GiB, and 150 bytes a name | the sizing in operating.md |
| Processor | 2.5 times its cryptography | see below |

The processor runs the operator's own code for batches of signatures, for opening claims, and for key exchanges, on all cores. That is only part of the work. On an AMD EPYC it came to 67 µs a write, where a landrush had taken about 130 µs,
so we count as much again for the rest, and keep a fifth free. **That factor is one comparison between two different machines**, and is the weakest figure here.

## When every write is hostile

The first model took a third of the claims to come from strangers, and every signature to be good. It counted each write once for the write-ahead log. But the sender chooses all of that, so a machine that passed could still be made to fall behind.
The check now runs each hostile kind, and the dearest fills each road. These are five runs on six otherwise idle cores of an AMD EPYC, in µs of one core for each 1,000 of cost:

| | Median | Range |
|---|--:|--:|
| A good signature, in a batch of 128 | 30.5 | 29.5 to 33.5 |
| Opening a claim from a known point | 16.5 | 16.1 to 16.9 |
| A new point, opening, and a batch with one forgery | 165 | 154 to 181 |
| The same with eight keys and 4,096 bytes | 134 | 125 to 139 |
| A new point, and a round of proofs | 91 | 86 to 93 |
| Rival updates, in a batch with one forgery | 97 | 91 to 101 |

Misdealt and largest envelopes had been expected to be the worst, and are not: the first have no signature to check, and the second share one key exchange among eight. **One forgery in 128 adds about as much as a new point for every claim does**, since the whole batch is then checked again one by one.
Rules of 4 and 1.5 MB/s need 12 such cores where ordinary writes need 6.

A round of proofs is provoked by one false share, which takes the same steps as a misdealt envelope and then decrypts it too. So `ark` need not hold code that misdeals.

The factor of 2.5 is gone. It would have multiplied the key exchanges, which bring no other work with them. The rest is now a multiple of one signature's time, from profiles of operators:

| | Signature | The rest | Of which the loop | Multiples |
|---|--:|--:|--:|---|
| A claim, with 9 µs for a ledger of 40 million | 34 | 48 | 7 | 1.4 and 0.2 |
| [An update](endorsing-by-bundle.md) | 38 | 108 | 23 | 2.8 |
| A rival | 38 | 142 | 30 | 3.7 and 0.8 |

Those profiles are of 13 processes that shared their caches, at a tenth of the rate, so they probably overstate. That is why a full loop is only a warning. No registry has been run with both roads full of hostile writes to test the sum.

The disk's need rose from 84 to 144 MB/s under those rules: a large claim is written three times, and an update five. The link's now counts the paths of misdealt envelopes and the endorsements of updates.

## Trying a link without hurting anyone

| Option | Why not |
|---|---|
| Tell operators to run `iperf` | It needs twelve other people to open a port at the same time, and nobody could leave that open. |
| Download pages of the ledger | That measures one direction, and nothing at all while the ledger is empty. |
| Echo what is sent, so that a liar pays byte for byte | It cannot tell a narrow uplink from a narrow downlink. |
| Send as fast as the link allows | It fills every link, however good, to learn a figure that nobody needs. |
| **Padding at 1.25 times the need, for 6 s, on the peer's terms** | Chosen. |

A *trial* runs on the operator's usual port, for a key that has a seat. The padding goes back along the TLS connection that asked for it, so it cannot be aimed at anyone else. The peer sets the rate, hangs up after 7 s, and holds one trial at a time.
So all liars together can draw about a tenth of the upload that the rules ask of it. Each seat has eight trials, and then one every two minutes. The peer refuses or breaks off when writes pass a tenth of the rules' rate, and when it has had to complain of its leader.

All peers are tried at once, since that is what a rush does. A link that was too slow is then tried alone. If it is fast enough alone, or more peers are slow than can lie, the fault is this machine's. Otherwise it is only a warning, because a liar can be as slow as it likes.

## What it showed

All on 5 cores of an AMD EPYC that other work shared, one run each. The cluster was `arklab up --network packets --wan wan.json --loss 0.1`, and the check ran at the address of Sydney's operator, 99 to 253 ms from its peers.
`tc` narrowed that address's uplink, for the live operator too. A one-shot `ark claim` ran again and again meanwhile.

| | Upload, of 65.1 MB/s | Download | Took | Claims meanwhile |
|---|---|---|---|---|
| `ark dev` | 81.4 | 81.4 | 14 s | |
| Packets, links of 1 Gbit/s | 87.2 | 85.4 | 18 s | |
| An uplink of 40 MB/s | **37.9: "own link is too narrow"** | 86.0 | 81 s | 43 saved, in 0.81 to 1.10 s |
| 20 MB/s, and four other operators frozen, so that every quorum needs this one | **19.8: the same** | 57.6 with 8 peers: "not measured" | | 71 saved, in 1.00 to 1.27 s; 1.01 to 1.18 s before |
| Lanes of a fifth of the rates, which need 25.5 | 32.0 | 31.5 | | |

No view changed. Figures above the rate of the padding are TCP catching up after its slow start.

**The processor's figure moves with whatever else runs.** With the default rules it came to between 8 and 12 of these cores, as the machine grew busier, and the disk wrote between 62 and 745 MB/s. That is the truth about a shared machine, but one run says little about it.

## What it does not do

- It does not count clients. Their packets come on top, unless [relays](finding-relays.md) take them.
- It measures bytes, and not packets a second, which some virtual machines run out of first.
- A trial has one connection, where bundles have four, so a lossy path may look worse than it is.
- A party with no seat yet gets only the round trips. And liars who keep the registry busy, or use a peer's turn, can keep a link from being measured.
- A narrow link is full for 6 s in each direction. We have seen that do no harm only under BBR, and behind a queue of 2 MB.
