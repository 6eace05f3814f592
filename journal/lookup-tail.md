# The lookups' tail

**The problem.** A lookup takes 230 ms at the median and must take under 450 at p99. Over packets with 0.1% loss it took about 510 in a landrush, and up to 990 on separate machines.

## Where the time went

A temporary patch logged eight times for a quarter of all lookups: at the client, at the mirror, and at its ninth statement. Each late lookup was blamed on the step that was furthest above its median.
All runs here are `--wan wan.json --network packets --loss 0.1` under BBR, on 16 vCPUs of an EPYC **whose other 16 were heavily overloaded**, so differences under 50 ms mean little. None had a violation.

| Percent of all lookups that were over 450 ms, and why | The answer's way back | Asking another mirror | The ninth statement | A write's certificate |
|---|--:|--:|--:|--:|
| `landrush.json` at 0.15, the first 12 s | 1.0 | 0.45 | 0 | 0.01 |
| 50,000 lookups a second, with 4 operators paused, from 3 s on | 1.6 | 0.4 | **5.5** | 0 |

**We had guessed at names that are being written.** They are 2 to 4% of the lookups, and their certificates come in time. The causes were these.

1. **The landrush's whole tail was in its first second**, when the liars turn. A reader whose mirror fell silent waited 350 ms, and then put 2,000 lookups a second on one connection
   that had carried nothing. Their answers are 2 MB a second, and TCP needs about five round trips to get there.
2. **With four operators silent, every question needs all the other nine.** One lost packet on a far link costs a round trip, and holds up the questions behind it.
3. **A connection was shared with what can block.** An operator does not read a connection while its writes or watches wait for the loop. Asks and questions waited behind them. This one
   was found by reading, and has tests, but no measurement: a loop that is full while cores are idle needs separate machines.
4. In the later phases the machine was full, and every step was late alike.

## What was done

**A probe goes with the ask**, if the server has said nothing for 60 ms. One that leaves it unanswered for a round trip and 60 ms more is left at once, with all that it owes. A busy reader hears answers all the time,
and sends none. A liar who answers probes is still found by its answers' lateness. [We had rejected this](fresh-reads.md#failover-and-overload-e8d7f75) as gaining little, which was wrong.

**Stripes.** A reader opens up to 8 connections to a distant server, so that a round trip's answers fit in their first windows. It does the same to the runner-up, before it needs it.
A client with 32 writes under way reads on a connection of its own.

**Asking twice.** When a question had no operator to spare, the mirror puts the next five seconds' questions to the far ones on two connections. Otherwise it does not, since that
would nearly double what lookups cost between operators. Liars who send rubbish just after the quorum would pass for spares, and bring the old tail back.

**The allowance for asking another mirror follows the lookups under way.** It was 32,768 names for any client, which is no bound on a crowd of light ones.

| 25,000 lookups a second for 10 s, the liars turning at 0 | p99, ms | Late in the first second |
|---|--:|--:|
| Before | 684 | 23% |
| Stripes, and a patience of 1.25 times the usual, not 1.5 | 578 | 16% |
| Stripes, the old patience, and the probe (chosen) | 457 | 11% |

**Shorter patience failed.** At a jump in load the honest mirrors' own links are slow to start, so readers left them for farther and colder ones. With four operators paused, 67% of the first second was late, where it had been 38%.

| p99 in ms, each phase; old and new in turn | Before (764b7f5) | After |
|---|---|---|
| `landrush.json` at 0.15, phases of 20, 8 and 8 s | 465, 455, 557 | 356, 383, 444 |
| The same again; the machine's load average rose from 150 to 420 | 440, 490, 664 | 363, 354, **815** |
| `crowd.json` at 0.03, phases of 5, 10, 8 and 8 s | 541, 410, 506, 498 | 369, 377, 389, 397 |
| Its one-shot lookups alone, after the first phase | 541, 619, 631 | 496, 528, 541 |
| Four operators paused, from 3 s on (the shorter patience) | 638 | 428 |
| Four paused at 4 s of 10, the whole run; two runs | 819, 807 | 655, 700 |

The landrush's and the crowd's "after" also has other changes, which made writes a little cheaper. Four more runs of the crowd at 0.03, not in turn, gave 553 and 741 in their worst phases before, and
496 and 395 after. A siege at 0.1 by `delay` and `freeze` gave 635, and 782 for the victims, in one run at a load average of 500.

**With faults**, at load averages of 500 to 900. The crowd at 0.03 with two liars, while pairs of other operators were killed, paused and partitioned in turn: nothing was refused or unresolved, and the phases
after the first gave 420, 549 and 512. `blip.json` at 0.1, twice: no lookup was refused, but they were back within 450 ms only 6 and 5 s after the operators, where the aim is 3. The forwarder fell behind in both, and 420 and 2 writes were refused.

## What is left

- In the second in which four operators stop, a fifth of the lookups are late. In the second in which the liars turn, a tenth are.
- **One-shot lookups miss 450 ms.** A newcomer whose own city's operator lies makes three round trips to the next city, for TCP, TLS and the ask. From Ashburn or Singapore the median is then 420 to 430.
  It asks both of its two servers at once, so a lying first mirror costs no timeout, and the p99 is within 700 ms unless the machine is full.
- None of this has been measured on separate machines, or under cubic.

## One copy of a certificate

A mirror asked one operator for the certificate of a name that was being written, then two, then five, and after 400 ms all. Beside determined liars certificates and checkpoints are late, so it nearly always came to all, and each sent 3 kB.
[At the full rate](where-the-time-goes.md) that was 8.5 to 9.8 MB/s of each honest operator's link, against 2.2 in a calm. It was most during a stall, when the link was needed to end it.

Now only the first operator is asked for the certificate. The others are asked to say when they have it, and a mirror that still lacks it then asks that one. Where the first has failed, that costs a round trip, of which asking five at once saves 100 ms.
