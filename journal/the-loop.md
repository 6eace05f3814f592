# What an operator's loop spends on a write

**The problem.** Once the bytes had been cut, an operator on a machine of 8 cores folded 35,000 claims a second at most, and its one loop was 90% busy. The goals were 80,000 claims or 20,000 updates a second, and so 5 µs of the loop for a claim and 10 for an update.
In a profile from a siege, 22% of the loop went to reviewing watched writes and 9% to sizing the windows. Both grew with the backlog that they helped to cause.

**The result.** A claim takes 5 to 5.7 µs where it took 7 to 7.5, and an update 17 to 18 where it took 20 to 22. So the claim is about at its goal, and **the update has missed it**. Three costs that grew with a backlog are gone. The end of a window takes half as long, and holds up no turn.
None of this has been run on separate machines.

## How it was measured

Thirteen operators at these rates need thirteen machines. So [the benchmarks](../internal/core/node/bench_test.go) run one, among peers who echo all that it says. They have no sockets and no liars, a ledger that starts empty, and one tick in each millisecond.

    go test ./internal/core/node -run none -bench . -benchtime 1x

They understate the loop of a real operator. With 13 whole operators in one process on a simulated clock, at 40,000 claims a second, the loop took 16.6 µs before and 12.0 after, in single runs. There the operators share their caches, and tick after nearly every event. A full loop ticks only every 3 ms.

The roofline is memory. A lookup in a map that has left the caches took about 0.35 µs in these virtual machines. A claim needs about six, and 0.4 µs of hashing, which makes 2.5 µs. An update needs some twenty.

## Each change

These ran on six cores of a busy AMD EPYC, all three benchmarks at once. Each row has the changes above it too. Differences of less than a tenth are noise.

| | Claim, µs | Update, µs | End of a window, s | Its longest turn, ms |
|---|--:|--:|--:|--:|
| Before, three runs | 6.9 to 7.5 | 19.9 to 22.5 | 2.1 to 2.4 | 66 to 98 |
| No item for a peer's write until somebody asks; watched writes rest; a turn answers and forgets only so many | 6.3 | 18.4 | 2.4 | 12 |
| A tick scans no window, and sorts no counts | 5.8 | 17.7 | 2.2 | 20 |
| A client's envelope is hashed once, in its connection's goroutine | 6.0 | 20.1 | 2.4 | 9 |
| A claim's leaf is read once; a large block is opened on several cores | 5.4 | 18.7 | 1.2 | 3 |
| Endorsements are counted by words; three runs | 5.7, 5.0, 2.9 | 18.5, 17.4, 8.4 | 1.4, 1.1, 0.7 | 6 to 7 |

In the best of the last runs the signatures were also nearly twice as quick, so that was the machine. Alone on those cores, and with huge pages, one run gave 4.6 and 14.4.
The gain of hashing once is not shown by its row. In profiles, taking and dealing envelopes fell from 1.6 µs of a claim to about 0.4.

**The end of a window** is 200,000 envelopes, 300 for each name. Its time is the operator's work from the last block to the last outcome, on three cores. The network adds two hops, and 38 MB of shares from each operator, which is 0.3 s at 1 Gbit/s.
The code had been meant to use several cores all along, and passed the flag that says a job is too small for that.

**In a backlog**, which these benchmarks do not have:

- A watched write was looked at every 20 ms. Now it is looked at when it changes, or when its bundle passes one of three deadlines.
- The windows were scanned in each tick. Now that happens when a block is finished. While the log stands still they are scanned as before.
- All repairs were ranked for each bundle, which took 30 ms for 50,000, every 20 ms. Ranking now stops when a bundle is full of next versions, and takes 1 ms. Liars who leave long chains of versions still cause the whole scan.

**The write-ahead log** holds an update three times, and no longer four, since a mark refers to the bundle in its own frame. The other copies are in other frames, and a rescue must be able to read each frame alone.

## What failed

- **Sizing the windows only every 8 ms** took three lines, and was the second row above. `TestRushBesideAStarvedOperatorAndLiarsWhoFillTheirLanes` then failed, and passed without it. It was replaced by a form that decides exactly as before. That test allows 5 s without a saved claim, and its trace has long gaps with or without these changes, so it has little slack.
- **Holding a connection until the end of a turn**, so that a batch, its report and the progress would share a packet. They did already: real processes sent 234,600 and 234,700 packets without it, and 236,100 and 230,300 with it. There are 2.2 packets for each write to a socket, probably because each is acknowledged. Fewer packets need fewer batches, or fewer connections. Packets have therefore not fallen.
- Cutting a selection into runs by masks of whole selections was slower than going bit by bit.

**Left alone.** Outcomes are still encoded on the loop, at 0.2 to 0.5 µs a claim. The desk still looks through its tickets five times a second. Landing a checkpoint is still one turn, of 20 ms at 80,000 claims and 30 at 20,000 updates.
An update's twenty lookups are in six maps of three packages. One record for each name, shared by the fold and the marks, might halve them, but it would rewrite the two parts on which safety rests. At 20,000 a second the loop is under 40% busy by these figures.

## Bytes and processors

These are 13 real processes on the loopback of one quiet machine of 32 cores, with `--lanes 3`, 100,000 names and no liars. Each version ran three times, alternately, for 8 s at each rate. No write was refused, and no promise broken.

| For one write | Bytes at db7e27c | Now | µs of an operator at db7e27c | Now |
|---|--:|--:|--:|--:|
| 4,000 claims a second | 17,992 to 18,057 | 12,845 to 12,918 | 220 to 235 | 229 to 241 |
| 12,000 | 15,465 to 15,506 | 10,162 to 10,168 | 106 to 112 | 107 to 110 |
| One more claim, from the medians | 14,200 | **8,800** | 47 | 45 |
| 2,000 updates a second | 21,392 to 21,827 | 14,053 to 14,215 | 422 to 455 | 414 to 449 |
| 6,000 | 16,618 to 16,658 | 7,559 to 7,582 | 212 to 221 | 195 to 204 |
| One more update | 14,200 | **4,300** | 103 | 84 |

Votes and reports take 16 to 20 MB/s and three quarters of a core, at any rate. Extended to the full rates, a claim has 9.0 kB against a goal of 9.5, and an update 5.3 against 5.
**A claim's whole processor time has not fallen.** Checking the owner's signature is over half of it, and the tree of commitments has added hashing.

By the same extension, 80,000 ordinary claims take 4.3 cores and 20,000 updates 2.4, before handshakes and lookups. So 8 cores should not be the limit for those. They are for hostile claims: at the 154 to 181 µs that `ark operator check` works out, 80,000 take 12 to 15 cores.
[The assembly](../experiments/wide) checked a signature in a batch in 6 µs against 36 here, a key exchange in 14 against 36, and a hash of 65 bytes in a quarter of the time. That would save about 2 of the 4.3 cores, and perhaps half of the hostile load. It stays in the experiments.

One forgery has its whole batch checked again singly. On paper, bisecting does not lower the worst case: with a forgery in every eight, each level costs another batch and nearly all are still checked singly. Only a fine for forgeries would, and that is a new rule, which a mob could turn against an honest seat's lane. Neither was built.

## Proposals by reference

A leader could leave out the reports that a peer has said it holds. A count of them is not enough, since a liar can give the two different reports of one number. [The draft](../experiments/by-reference) adds one hash to each `Progress`, and sends the whole block unless that fits. Liars then cannot make a leader late, but one of them can take the whole saving away.
Its patch counted what could be left out, in single runs on a simulated clock with `wan.json`.

| | Proposals | Could be left out |
|---|--:|--:|
| 40,000 claims a second for 2 s | 11.4 MB | 16% |
| 20,000, before the leader is killed | 4.8 MB | 15% |
| The next leader's first 12 blocks | 4.6 MB | 88% |

A report nearly always reaches the leader sooner than the word that a peer has it. So in a steady rush the saving is 23 bytes of a claim's 9,000, of which the hash would take back up to two thirds. It saves no message, and about one packet of 1,500 bytes in every two proposals.
A new leader would save 4 MB, which is 32 ms at 1 Gbit/s, and only if no liar minds. It was not built.
