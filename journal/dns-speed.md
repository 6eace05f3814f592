# A faster DNS gateway

**The problem.** Real lookups arrive by DNS. One core of a gateway gave about 20,000 fresh answers a second, half of them signed, where Knot gave 130,000 from a zone that it had signed beforehand. One TCP connection gave 222 a second across real distances.
The goal was 80,000 a core, and 300,000 from one gateway of 8 cores, with every answer still vouched for by nine operators after its query arrived.

**Both goals were missed.** One core gives 37,400 to 39,600, and 8 cores 215,000 to 239,000.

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
