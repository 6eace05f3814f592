# Lookups at half the cost

**The problem.** A lookup was to take half as much of a processor, at a mirror and at a reader, and a DNS answer 1.6 times as much as Knot's. **None of those aims was met.** Lookups became a sixth to a quarter cheaper, and DNS only with another kind of key.

## Before and after

[lookup-cost.sh](../workloads/lookup-cost.sh) ran on 16 cores of an AMD EPYC with AVX-512, three times for each build, in turn. The DNS rows ran beside it on other cores, with `arklab dns --warm-up 10s --duration 5s`. The machine had no other work.
There are a million names, no writes and no delays. "Before" is fd12c0a1.

| Processor time, µs | Before | After | Aim | The least, by counting the primitives |
|---|--:|--:|--:|--:|
| At a mirror, 20,000 a second from 13 readers | 18.0; 18.3; 21.3 | 13.5; 13.8; 14.7 | 12 | 2.5 |
| At those readers, with the load generator | 37.5; 38.0; 43.0 | 30.5; 31.0; 33.0 | 22 | 5 |
| At a mirror, 4,000 a second from 1,000 readers, with their handshakes | 155; 155; 159 | 128; 129; 131 | 60 | 12 |
| At those readers | 533; 535; 545 | 478; 478; 490 | | 30 |
| A DNS answer | 24.4; 24.4 | 22.9 | 12 to 15 | |
| The same with an Ed25519 key | | 17.8 | | |
| Knot's | 9.4; 7.7 | 7.7 | | |

Three of the six DNS runs were cut off by a time limit that I had set too tight, so their figures after the change rest on one run. A DNS answer takes 2.6 to 3.2 times as long as Knot's, and 2.3 times with Ed25519.

## The changes

They were timed only together. The shares are of profiles before and after, on a busy machine, so they say what each removed and little more.

| Change | Share before and after |
|---|---|
| **A mirror verifies a question's statements in one batch, and large asks share a larger question.** The bound of 192 names is there because every reader is sent every exception. A reader of 38 names spreads that cost over 38, so the bound now follows the smallest ask. An operator that has forged once is verified alone, or it could spoil every batch | 15% and 3.5% of a busy mirror |
| **The hashes inside buckets are made 16 at once**, by the code that plans a checkpoint | 6% and under 2%. It should gain more among 8 million names or more, whose buckets are larger |
| **A mirror's heap gets huge pages**, as a gateway's does | Not separated. The walk down the tree stayed at 7%, and the first touch of the heap is dearer |
| **A reader hashes each path once, and only up to the levels that it has verified before.** Unpacking used to hash every node, and verifying every path from leaf to root. The known levels moved from package `packed` into `cert`, since a verdict now rests on them, and from a map into two arrays | 46% and 15% of a busy reader |
| **A light reader probes once a second.** It sent a probe with every ask, since its server is always quiet between two. That was a second message and a second reply for each lookup. Its first lookup after a server falls silent may now take about 200 ms longer | Most of the light mirror's gain, by elimination |
| **A gateway takes an Ed25519 key.** P-256 stays the default, since a validator that lacks the algorithm takes the answers for unsigned | 22.9 and 17.8 µs, in one run |

## What stands in the way

- **A light reader costs a mirror a read, a write and a wake-up.** System calls were 45% of that profile, of which the write on loopback also delivers the packet. Go's monitor thread and its search for work were 20%, and handshakes 7%. No function of ours had 5%.
  Much of that is the price of being mostly idle. On one thread (`--procs 1`), on a busy machine, it was 102 µs. To halve it a mirror would have to poll its sockets once for each question, in a loop of its own, which was not built.
- **A busy mirror waits for memory.** The tree is 19%, reading the records that are not cached 15%, the monitor thread 11%, and packing and writing 20%.
- **A reader verifies nine signatures for each ask**, which is now a quarter of a busy one and half of a light one. Each shard has its own asks, so more shards still make a lookup dearer, and nothing here changed that. Vector code would cut it to a third, but a verifier is to trust only plain code.
  The load generator and the scheduler are another quarter of the figure.
- **DNS.** New signatures were 23% and the kernel 19%, and these two alone are more than Knot's whole cost. After 10 s of warm-up, four answers in ten are new, and need a record read and parsed.
- **Statements were 11% of an operator in a siege**: a third of that signing, and a third waiting for memory, which is now fetched ahead. A mirror that asks twice has the same question signed twice. Remembering the first statement would save about a thirtieth of an operator's time, but a statement would then outlive a change of roster, so it was not built.

## Not taken

- **Remembering popular paths at a mirror.** It would flatter this benchmark, which has no writes. A live tree changes every second.
- **A cheaper race detector for the client's tests.** In a profile of three tests no package had more than 6%, and the libraries that could still be left unwatched had under 10% together. Sharing a registry among tests is what is left.
