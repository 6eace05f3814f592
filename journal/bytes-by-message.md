# Bytes between operators, by message

The goals were 9.5 kB for a claim and 5 for an update. [The last figures](the-loop.md#bytes-and-processors) were 10.2 and 7.6, but at 12,000 and 6,000 a second, where votes and reports weigh more.

So [a patch](../experiments/lost-packets) counted what 13 real operators send each other at the full rates, on a simulated clock with `wan.json`, 0.1% loss and no liars. Each column is 0.5 or 0.6 s of one run, after a second of load. The bytes include TLS, and not the headers of TCP and IP.

| MB/s | 20,000 claims a second | With briefs | 80,000 offered and 74,000 carried, with briefs | 20,000 updates | With briefs |
|---|--:|--:|--:|--:|--:|
| Bundles | 127.6 | 127.8 | 477.0 | 69.4 | 69.8 |
| Shares | 49.5 | 49.0 | 185.6 | | |
| Batches | 4.0 | | | 12.7 | |
| Reports | 5.7 | | | 5.6 | |
| Proposals | 5.4 | | | 5.2 | |
| Those three as briefs | | 10.8 | 11.5 | | 20.9 |
| Copies of bundles that had lost a packet | 1.6 | 1.0 | 13.2 | 2.0 | 2.1 |
| Progress, pulses, TLS and the rest | 2.2 | 2.1 | 2.6 | 1.8 | 1.8 |
| All | 195.9 | 190.7 | 689.9 | 96.6 | 94.6 |
| **kB for a write** | **9.9** | **9.6** | **9.3** | **4.8** | **4.7** |
| Packets for a write, without acknowledgements | 8.0 | 7.9 | 6.8 | 4.0 | 4.0 |

**An update meets its goal, and did so before. A claim misses it by 1% at 20,000 a second, and meets it at the higher rate.** While voters lag, [spares and pieces](lost-packets.md) add about a sixth.
The median claim took 545 ms with briefs and without, and the median update 274. Such short runs say nothing of a p99: it was 602 and 635 ms for claims without, and 684 with.

## The least possible

Twelve peers need each record. That is 3.5 kB for an update, so it is at 1.35 times its floor, and half of the rest is endorsements and votes.
A claim's floor is 4.4 kB: 3.0 for the record, 0.6 for a point and a wrapped share, and 0.8 for four shares to each operator. Above that are 1.8 kB of roots and paths, 1.7 of further shares, 0.9 of padding that hides the name's length, and 0.7 for the log.

## Proposals by reference

| | Saves of a claim's bytes | Costs |
|---|--:|---|
| Leave out the reports that a peer has said it holds: [the draft](../experiments/by-reference) | 23 | Nothing, but that word nearly always comes too late |
| Leave them all out, and let the peer wait for them: `by-reference` in [the model](lost-packets.md#each-way-alone) | 184 | With no liars, the p50 rose from 544 to 554 ms and the p99 from 598 to 617, since a block then waits for any of twelve connections that has stalled |
| The same, if a liar shows its reports to the leader alone, so that each block takes another round trip | | Beside four silent liars, the p50 rose from 872 to 1,002 and the p99 from 1,187 to 1,334 |
| **Briefs: refer to the hashes that this connection has already carried. Chosen** | **210** | 64 kB at each end of a connection, and encoding once for each peer |

Two thirds of a report are the ids of bundles, and the leader's blocks name each bundle 13 times. A report also repeats the header of its batch, and a commit the digest of its prepare. A brief depends on nothing but its own connection, so no third party can delay it. A liar who fills its reports with new hashes takes away only the saving.
DEFLATE would find the same repeats. It was not tried, since it would cost the leader a compressor for each peer, over bytes that are otherwise random.

## A lookup

The goal was 850 bytes at a light client among a million names, for which [packed answers](packed-answers.md) had only been calculated. One run of `arklab bench --wan wan.json --mirrors 8` had a million names, and 26 clients with 3,900 lookups a second among them. A patch counted the Answers and Bases that they received, without TLS.

| Claims a second | Bytes a lookup, in each 5 s |
|--:|--:|
| 0 | 693 to 728 |
| 200 | 922 to 947 |
| 2,000 | 920 to 935 |

**The goal is met without writes, and missed by a tenth with them.** Each checkpoint that adds names changes the top of the tree, which the reader must then be sent again.

## Judged on paper, and not built

| | Would save | Why not |
|---|--:|---|
| Shares only from each operator's eight nearest peers | 830 of a claim | Beside four near liars every share would be needed, so each stall would count. A claimant who deals only five good shares would cost its block a round trip |
| A claimant's point once in each bundle | up to 480, and about 240 here | It gains little from a crowd, whose points all differ |
| Shorter hashes in a slip | 900 | A new envelope in every client, and a claimant who found a collision could split the fold |
| An update without its `prev` and its key | 780 of an update | A peer that has yet to see the version before could not even name the bundle |
| Endorsements without their roots | 400 of an update | A peer that lacked one bundle could not verify the votes in that batch |
