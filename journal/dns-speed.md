# A faster DNS gateway

**The problem.** Real lookups arrive by DNS. One core of a gateway gave about 20,000 fresh answers a second, half of them signed, where Knot gave 130,000 from a zone that it had signed beforehand. One TCP connection gave 222 a second across real distances.
The goal was 80,000 a core, and 300,000 from one gateway of 8 cores, with every answer still vouched for by nine operators after its query arrived.

**The first round missed both goals.** One core gave 37,400 to 39,600, and 8 cores 215,000 to 239,000. [The second](#a-second-round) brought one core to 52,700 to 55,200, which still misses, and 8 cores to over 330,000 in two runs of three.
With [the library's signer](#back-to-the-librarys-signer), which the gateway keeps, one core gives 46,900 to 50,100 and 8 cores 284,000 to 295,000, so both goals are missed.

## Method

`arklab dns` runs 13 operators, a mirror, the server and two of dnsperf on one machine, each on cores of its own: 32 virtual cores of an AMD EPYC with no other work. It has a million names, Zipf 0.9, 20% absent and never repeated, and half with the DO bit.
Meanwhile eight popular names are updated twice a second each, and the first query after each update must show it. Samples of the other answers are checked, with their signatures. No run of a gateway had a wrong answer or a SERVFAIL.
There were no liars and no network delay. The lab's names have one record each, so real ones cost more to parse.

| Answers a second | Warm-up and run | Three runs | New signatures |
|---|---|---|---|
| db7e27c, one core, with this command copied in | 20 s, 10 s | 20,039; 20,000; 19,852 | |
| ba1f1945 with `--data`, one core, alternating with that | 30 s, 12 s | 37,396; 39,553; 37,578 | 22% |
| Knot 3.2, on another core while db7e27c ran | 1 s, 6 s | 123,852; 112,653; 106,235 | |
| ba1f1945, 8 cores, `--trusted`, 0.5 to 1.5% lost | 12 s, 10 s | 214,536; 227,419; 219,850 | 17% |
| aea2658a, 8 cores, `--trusted`, up to 0.3% lost | 45 s, 10 s | 214,957; 233,443; 239,341 | 16 to 18% |
| aea2658a, 8 cores, not trusted, up to 0.7% lost | 4 s, 6 s | 159,130; 162,240; 172,709 | 21 to 22% |

All are at saturation, so their mean latency, of 110 to 390 ms, is the queue's. `--rate` is there to measure below that, and was not run. No warm-up was as long as a signature's period, so the share of new signatures was still falling.
With 8 cores, each trusting operator spent 1.0 to 1.3 µs for each answer, the updates and its idle work included: about a quarter of a core.

## The roofline

80,000 a second leaves 12.5 µs for an answer. These are from `perf` on one core of a busier machine, at 30 µs an answer, where Knot took 9.7.

| For each answer | µs | Could it be less? |
|---|--:|---|
| `sendmmsg` and `recvmmsg` | 8.2 | Hardly. On loopback the sender also delivers the reply, and wakes dnsperf on another virtual core. This is nearly all of Knot's cost too. |
| New signatures: 26 µs for 23% of the answers | 6.0 | 10% are denials of names never seen before. The rest follows from a signature's short life. |
| Finding and reading the record | 2.5 | Mostly misses of the processor's cache, and a `pread` for a record that is not popular. |
| Statements: gathering, nine signatures to check for a round, handing out | 1.6 | A round is 25 ms, so it is shared by 1,000 queries. Each distinct name is 12 bytes to each operator. |
| Go's monitor thread, and the switches that it causes | 2 to 3 | See below. |
| Reading, parsing, answering, encoding, collecting garbage | about 9 | No one function has 4%. |

The first two rows are 14 µs. So on this machine, with this traffic and the standard library's ECDSA, 70,000 is the most that a gateway could give if all else were free. My estimate beforehand was 3.5 µs for the system calls and 17 for a signature, which made the goal look near.

## Each change

Each row takes one change out of aea2658a. Four clusters ran at once, with 11 s of warm-up, which slowed them all and understates the memory of answers. Two copies of the whole differed by up to 15%, so only rows that ran on the same core should be compared closely.

| One core | Three runs | Core |
|---|---|---|
| the whole | 27,461; 30,122; 28,944 | A |
| without `--data` | 22,286; 26,715; 23,556 | A |
| the whole | 23,950; 27,116; 32,515 | B |
| with raw system calls (not adopted) | 27,938; 30,494; 37,122 | B |
| one datagram to a system call | 19,273; 23,249; 20,312 | C |
| without remembered answers | 21,048; 27,849; 28,677 | C |
| with random nonces | 21,488; 27,623; 26,822 | D |
| with paths read from the tree | 22,799; 26,898; 29,981 | D |

Batches and the ledger clearly gain. The last three rows average 6 to 11% below the whole, which is within the noise. Keeping the apex's part of a denial, and reading a request only once, were lost in the noise of single runs. In the profile, the second took reading from 3.5% to 1.7%.

- **The ledger.** `mirror.Local` is a mirror with no listener. It gathers lookups into rounds, asks for each name once, and settles them with the mirror's own code. A mirror is trusted for nothing, so the statements and the checkpoint then pass through the reader's code too.
  I expected this to be the largest gain, and it is 13 to 23%. It also frees the gateway from a mirror's processor. A lookup never joins a round that has been sent, which would be cheaper and not fresh.
- **Batches.** All cores share one socket. `SO_REUSEPORT` would tie a resolver that has one source port to one core. Go lets one goroutine write to a descriptor at a time, so senders go through `Control`, which takes no such lock, in place of four duplicated descriptors.
- **Remembered answers** are found by a hash of the question and of the data that the query's own lookup has proven. The one builder makes every answer. Names in mixed case share an entry, whose records are not compressed against the question.
- **Renewal** was spread already: each name's period has a phase of its own. A remembered answer ends with its first signature's period.
- **Connections.** The 222 were 32 queries for each lookup's time. A fixed larger window would cut off a stranger who reads large replies as fast as it can, so the window follows the size of the replies.
  On a simulated clock, 1,000 queries take a client 2 lookups' time and a stranger 6, where a window of 32 needs 32.
  With `--tcp`, two clients' connections to one core gave 52,168, 50,682 and 66,649 a second together, with 100,000 names on a busy machine. An earlier three gave 10,071, 29,880 and 58,102, the first two with the gateway partly idle. I did not find what they waited for.

## Not taken

| Option | Gain | Why not |
|---|---|---|
| `RawSyscall6` for the batches | 12 to 17% on one core, by changing that word in a copy of `x/net`. A call takes 200 µs, so the runtime hands the processor to another thread each time. | It needs our own `unsafe` copy of the library's message headers. Those runs also held 160 to 410 MB more, which I did not explain. It is the next thing to try. |
| Our own ECDSA, with inversions done in batches | About 12%, by the profile: the point multiplication is only a fifth of a signature | One slip leaks the key, and a pool of nonces repeats when a virtual machine is restored. Not built. |
| Denials that cover a range | 10% of the answers would need no signature | A resolver would deny names for which nobody has vouched. |
| Longer signatures | up to 12% of the answers would need none | It lengthens a replay. |
| A statement about all names at once | No bytes for each name, and no limit of 100,000 a second | It would list every recent write, 13 times for each round, which is worse in a landrush. Not built. |

On 8 cores the profile is as flat as on one, with no lock of Go's among its first 25 entries, and the cores are 10 to 12% idle. By that cost, 300,000 takes 11 cores. That was not run.

## A second round

The first roofline said that 70,000 was the most, but it took two of its rows as given: Go's way of making a system call, and the library's way of signing. This round changed both, and then found that most of the rest was waiting for memory.

| Answers a second, alternating, on the 32 cores of the first round | Warm-up and run | Three runs | Lost |
|---|---|---|---|
| 58663fea, one core | 30 s, 8 s | 29,455; 37,794; 39,559 | none |
| ef4d89de, one core | 30 s, 8 s | 53,535; 55,218; 52,686 | none |
| 58663fea, 8 cores, `--trusted` | 10 s, 8 s | 187,475; 231,324; 220,123 | 0.5 to 0.7% |
| ef4d89de, 8 cores, `--trusted` | 10 s, 8 s | 206,414; 333,945; 348,394 | 1.5 to 2.7% |

In the first run of each row the virtual cores waited 13 to 20 s in all for the host's, and in the others under 0.5 s. No run had a wrong answer or a SERVFAIL. I did not find where the 8 cores' datagrams were lost, and did not run them below saturation.

I expected 70,000 from one core here, since the busy machine below had gone from 30,000 to 57,000. That was wrong, and I do not know why the gain is smaller here. A longer warm-up is not the answer: after three minutes on the busy machine, 18% of the answers still needed a signature, and its last five quarter-minutes gave 53,900 to 63,900.

### Where the time goes

These are from Go's profiler, with a million names, on six cores of a machine whose other 26 were overloaded. All that follows was measured there unless it says otherwise. One program's rate varied by a fifth from run to run.

| µs for each answer | Before | After | What is left |
|---|--:|--:|---|
| Sending and receiving | 8.7 | 5.2 | The kernel. Knot's whole cost on the same core was 6.0 to 8.1. |
| New signatures, for a fifth of the answers | 9.1 | 3.8 | 2.4 is the curve itself. |
| The tree of names | 1.6 | 0.9 | Misses of the cache. |
| Reading records | 2.2 | 0.7 | Only for new answers. |
| Rounds and statements | 1.0 | 1.4 | It now also pays for the first touch of each query. |
| Finding a remembered answer | 2.3 | 0.9 | A hash, and two misses. |
| Parsing and encoding | 3.2 | 1.4 | Only for new answers. |
| All else | 4.8 | 2.5 | No function has 1.5%. |
| The whole | 32.9 | 16.8 | The kernel and the curve, 7.6, are the floor. |

With 10,000 names the kernel is 49% and signing 18%, of 11.4 µs.

### Each change

Each row adds to those above it.

| Change | Answers a second | |
|---|---|---|
| none | 32,519; 28,832 | |
| raw system calls, 64 datagrams to each | 34,654 | |
| cheaper signatures | 43,958 | |
| flat tables for answers and signatures | 40,117 | lost in the noise; the profile shows 1.4 µs |
| encoded denials, reused queries, the OPT record and the counters by hand | 44,347; 41,946 | |
| huge pages | 54,559; 53,177 | in the same two sessions as the row above |
| no record read for a remembered answer | 55,539; 45,298 | see below |
| names sought abreast, and the heap's target kept right | 57,578 | the tree's share fell from 8.1% to 5.3% |

- **Signatures.** The library took 28.6 µs, of which the multiple of the base point and its coordinate are 13.3. `crypto/ecdh` gives just those, in 13.9. The nonce is inverted by `math/big` in 3.0 µs, after it has been multiplied by a secret factor, and the other arithmetic is `bigmod`'s, in constant time.
  The nonce is still that of RFC 6979, although one HMAC would save a microsecond, because a test can then demand the library's very bytes. That answers the first round's fear of a slip. It does not test for leaks through timing.
- **Huge pages** were the surprise: a quarter more, for one call. The system gave them only on request. They are asked for only with `--data`, since the request maps a gigabyte, which a small machine that forbids overcommitting would refuse.
- **Confirming by digest.** A remembered answer notes its record's digest. If the tree has that digest, the operators' statements are held against the tree's version, and the record is not read. An answer with an `$INCLUDE` line is never confirmed so.
  The two runs above showed nothing, so I alternated it with its absence 16 times, with 300,000 names: it won 14, and the medians were 61,100 and 53,500. Reading records lazily in the workers would have been simpler, but a slow disk would then stop all answers.
- **The unexplained memory** of the first round's raw calls came back, as 1.7 GB. The heap's target is adjusted by a cleanup, which runs only after a sweep, and Go sweeps slowly on a core that is never idle. Looking once a second as well brought it to 0.7 GB.
- **One path, not two.** I had planned a second path from the query's bytes to the reply's. But reading a request came to 2% once it allocated less, and a remembered answer or a denial is only copied. So every query still takes the same code.
  The old and new packages gave the same decoded replies to 100,000 fuzzed requests over three transports.

### Other loads

| One core, three alternating runs | Before | After | Knot |
|---|---|---|---|
| 10,000 names, answers a second | 52,185; 73,785; 51,737 | 58,393; 94,813; 72,728 | 126,306; 162,525; 119,780 |
| 100,000 names at 2,000 a second, mean and 99th percentile in ms | 18 and 61; 18 and 37; 18 and 45 | 19 and 48; 18 and 41; 17 and 40 | 0.2 and 1.5 at most |
| the same at 30,000 a second | 98 and 193; 26 and 50; 24 and 46 | 32 and 84; 23 and 75; 22 and 35 | 0.1 and 2.1 at most |

Below saturation the wait is the round's, of up to 25 ms, and nothing here changed it. Two TCP connections gave 81,976 and 90,257 with 100,000 names.

In one run of 30 s at 30,000 a second, four operators were paused, then four others, then a fifth for 4 s, and at last three were killed. None of 7,012 checked answers was wrong or stale, 402 of them straight after an update, and 0.9% of all were SERVFAIL.

### Not taken

| Option | Gain | Why not |
|---|---|---|
| Sending several replies as one segmented datagram | Not measured; it could save much of the kernel's share under dnsperf | It needs replies of one size to one port. Real resolvers draw a port for each query, so it would speed up only the benchmark. |
| Inverting nonces in batches | 3%, by the profile | Replies would wait with holes for their signatures. |
| Larger tables of the base point's multiples | up to 6%, by the profile | A table must be read whole, or the nonce leaks, and I expect that to cost more than it saves. Not built. |
| The curve in AVX-512, eight signatures at once | up to 14%, by the profile | It is our own assembly under the key. Not built. |
| Seeking remembered answers abreast | up to 3%, by the profile | The tables would have to be read without their locks. |

## Back to the library's signer

The second round's signer is in [experiments/ecdsa](../experiments/ecdsa), and the gateway signs with `crypto/ecdsa` again.
A few bits of many nonces give an ECDSA key away, anybody can ask a gateway for signatures and time them, and nothing tested our blinding. Cookies went back to `crypto/hmac` with it. Both keep their bytes.

| Three alternating runs, on 32 cores with no other work | Our own, at 80b5f44b | The library's, at 92df203b |
|---|--:|--:|
| One signature, µs (both from the experiment) | 22.0; 21.8; 30.9 | 30.5; 29.3; 41.8 |
| The same with a random nonce | | 35.9; 36.3; 55.0 |
| A whole signed denial of a new name, in `BenchmarkQuery`, µs | 30.5; 29.5; 31.9 | 38.3; 38.9; 54.4 |
| Answers a second from one core, after 30 s, for 8 s | 48,746; 51,372; 46,897 | 50,081; 48,269; 46,882 |

So ours saved 8 µs, a fifth of an answer that needs a signature. A fifth of the answers need one, which predicts 8% of the whole. The runs show 1%, well within their spread. Neither is worth a risk to the key. The nonce of RFC 6979 is the library's quicker way.

On another machine, 8 trusted cores gave 284,153, 294,526 and 295,460 with the library's signer, and lost 1.3 to 1.8%. Ours was not run beside it, so the fall from 340,000 is the signer's and the machine's in unknown shares.
The latencies below saturation and the load of 10,000 names were not measured again, and the manual drops the latter.
