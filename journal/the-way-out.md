# Outcomes beside the loop, fewer packets, and votes that waited for nothing

## The problem

On separate machines the operator's loop was the limit twice over. One shard [stopped at 50,000 claims a second](where-the-time-goes.md#pushing-one-shard-to-its-limit). And beside four determined liars
every quorum waits for the slowest honest operator, whose loop was 87 to 96% busy, so that a vote's p99 there was 430 to 560 ms.

These are six honest operators' profiles in `bad-leader` at 5b8a44d2.

| An operator's processor time | | The loop's | |
|---|--:|---|--:|
| Signatures and key exchanges | 24% | Taking clients' writes, and watching their bundles | 21% |
| The loop | 15% | Answering them and the mirrors' watches, with the proofs of losses | 26% |
| Allocating and collecting | 13% | Noting every bundle's writes, and forgetting them | 6% |
| The scheduler | 11% | The fold's draw | 5% |
| System calls | 10% | Votes, reports, marks and the rest | 42% |

Nothing in the loop computes much. It waits for memory, since each write is touched in five to ten turns that lie tens of milliseconds apart.
An operator also made 9,000 writes to sockets a second, mostly of one small message, and a third of its link went to its mirrors.

## What was done

Figures *on one machine* are from `four-seats/capacity.json` on a quiet AMD EPYC of 32 cores, with the two builds in turn, three times each. Those *on separate machines* are from single runs on hosts
that differ, and other parts changed between them, so only counts of bytes and messages can be trusted there.

    arklab bench workloads/four-seats/capacity.json --wan workloads/four-seats/wan.json --lanes 10 --scale 0.7 --submit --trusted 0.0.0.0/0 --pin 5 --profile DIR

| Change | What it gained by itself | What it costs |
|---|---|---|
| [The teller](../internal/core/notifier/notifier.go) finds who waits, puts certificates together and reads the ledger, in one background job after another. The loop passes it whole lists | With the next three rows, on one machine: the loop's processor time fell from 9.7 s (7.8 to 9.9) to 6.9 s (6.4 to 8.4) for 1.1 million writes. On separate machines the loop's part in answers fell from 26% to about 9% | A second table of recent winners, and two more hops for an outcome. The teller takes 3 to 4% of an operator, so the whole is no cheaper |
| [Glimpses](../internal/core/admission/glimpses.go) are eight bytes in a bucket of one cache line, and are never deleted. Tables keep their hashes apart from their cells | Not apart | One write in some hundreds finds its bucket full, and gets an item |
| Landed winners are forgotten 2,048 in a turn, and not while an opened block predates them | The longest turn of `BenchmarkCost/regular` fell from 17 to 33 ms to 6 to 13. In a backlog the draw no longer looks every claim up in the ledger again, which had been 5% of the loop | Up to two more checkpoints' winners in memory |
| Tickets expire from the front of a list | They had all been read five times a second: 3% of the loop | |
| A ticket looks its source up once | 5% of the loop, by the profile before | |
| Reviews rest for 25 µs a bundle | In a stall they had taken a third of the loop, for bundles of which none changed. It was not measured afterwards | A backup can be 100 ms later in a stall |
| Outcomes go to certified mirrors as [briefs](../internal/net/fec/outcomes.go) | Before an attack, on separate machines: 5.2 to 5.6 MB/s in three runs became 2.9 and 3.2 | 64 kB at each end of a connection |
| Relays and replies write every 4 ms in a rush, a relay's requests are hashed and queued together, and a batch leaves with its report | Before an attack, on separate machines, writes to relays fell from 1,550 a second to 1,000, and all writes stayed at 7,800. With the last change they were 4,500 and 5,300, but on starved hosts, which batch by themselves | 2 ms each way for a claim in a rush |
| A mirror gathers asks for up to 40 ms, where it was 25 | Nothing that we could tell from the second connections that mirrors open beside liars | 14 ms for a lookup that already takes 300 |
| The witness keeps slots, and no records. The heap's headroom is six times what is traced, where it was three | Marking was 6% of an operator, and should halve. It was not measured apart | Up to twice the headroom, within the same bound |

## Votes that waited for nothing

On the slowest operator a vote waited 150 ms at the p99 in the loop's queue, although ticks took at most 18 ms and votes have a head start. The loop's time is shared by what each party's events have taken, **by the clock**.
So when the host or the kernel took the loop's core away for 20 ms in the middle of a vote, that seat then waited until every other party had had 20 ms, and clients four times that.

An event is now charged 1 ms at most, and the rest comes out of its party's idle time, up to 100 ms. On one machine, where the loop was two thirds busy and little was withheld, that wait's p99 went from 14, 25 and 28 ms to 14, 14 and 19.

## Questions that took the loop's cores

On an operator that lacked four of its eight cores, the loop got 9 s of 102 s of processor while the answers to mirrors' questions took 19 s. Each mirror's connection has a goroutine, and the kernel shares what is left evenly among threads.
Questions now pass a [wicket](../internal/server/operator/wicket.go) that admits one for every four cores, with senders taking turns by the work that they ask for.

**The gain is not shown.** On one machine, with four seats of two cores, 24 mirrors, 120,000 lookups and 20,000 claims a second, a vote's wait at the p99 went from 28, 33 and 61 ms to 27, 30 and 30, which is within the noise.
The load was itself late there, so its latencies say nothing. Answering took 0.7 µs a lookup, so 300,000 a second should fit a fifth of one core.

## What failed, or was not built

- **A thread of its own for the loop**, so that its cache would stay warm. Three runs each on a busy machine gave the loop 1.5 to 1.9 s either way, and the scheduler 0.4 s without and 0.9 with.
- **Fewer batches when cores are short.** What an operator hears is its peers' choice. All 1,200 batches a second cost it about 0.15 cores, and halving them would add 24 ms to a claim. That is a calculation.
- **Less garbage, one place at a time.** The largest that could go are 3% of the bytes each, and so a few thousandths of the processor.
- **The whole desk beside the loop.** It would take another third off the loop. The desk reads a dozen of each bundle's fields and the marks of updates, and sends its bundles in the same turn. So it needs copies of those, and a second desk for claims alone.
- **A wrong guess: that answers were where the loop's time goes under attack.** With the teller, the next run's loops were 45% busy in processor time, against 56%, and looked as full by the clock. Half was still the desk's, for hedges and for its new queue.

## What stands in the way

`BenchmarkCost` among a million names, in µs, with both builds at the same time on a busy machine. Each cell is the range of three rounds.

| | Processor, at 0d63e741 | Now | The loop, at 0d63e741 | Now |
|---|--:|--:|--:|--:|
| A known client's claim | 36 to 41 | 36 to 41 | 3.3 to 3.8 | 2.8 to 3.2 |
| The same, when a quarter are hedged | 46 to 49 | 44 to 51 | 6.4 to 7.2 | 5.5 to 5.8 |
| A new point, and one in seven forged | 97 to 108 | 99 to 106 | 5.0 to 5.3 | 3.8 to 4.3 |
| An update | 76 to 87 | 79 to 91 | 17 to 21 | 18 to 20 |

`ark operator check` now allows the loop 0.4 of a signature's time for a claim, where it allowed 0.5, by the ratio in the second row.

**A write's processor time has not fallen.** Half of a claim is the library's batch of signatures, of which half is two square roots, and [only our own code for curves](headroom.md#why-the-curves-are-a-switch) does better. No other part is above an eighth.
The checkpoint's serial part took 4.2 µs a winner on separate machines, so it is no limit below 200,000 a second.
