# What slows a vote under load

**The problem.** On separate machines, beside four determined liars, the slowest honest operator fell from 120 batches a second to about 40, and
claims took 15 to 29 s. Neither the simulated clock nor a scaled run showed it. The first has no processors, and in the second an operator has
all the fixed cost of voting and almost none of the work.

## Seeing it on one machine

Every operator does the whole registry's work, so four seats give each the real load at a third of the cores. `--pin` gives each honest one cores of its own.
Operators now time [each stage](../internal/core/world/stages.go) of a vote and of a bundle, and every report has the worst honest operator's.

All figures are from AMD EPYCs of family 26, on a quiet machine of 32 cores unless the text says *shared*. The links are loopback with the delays of four cities.
Times are in milliseconds, as p50/p99 or as the p99 alone. A calm vote takes 6/11, most of which is the wait for the next batch.

| Try | What it showed |
|---|---|
| Four seats, 5 cores each, `bad-leader` at the full rate | Votes of 7/29 on 2 busy cores, and claims of 25 s. The load was late for half of its requests, so this measured the load |
| The siege with its 64 addresses | The one liar ran out of sockets. Its mob now has 32 |
| The siege with a tenth of the honest load, 2 cores each (*shared*) | **The collapse.** 81 batches a second, votes of 7/764, a second leader fell, and claims took 8 s. The load was on time |

So the honest load can be small. The liar and its mob fill the road, and a junk claim costs them far less than a client's whole call costs the load.

## What each shared thing costs

**The frame of the log: about 1 ms.** This was the first suspect, since on separate machines a frame was being stored for 70 to 80% of the time. But that figure includes the waits for a core and for the loop.
These are 8,255 frames of flooded operators with 2 cores each, on a real disk (*shared*):

| Size of the frame, kB | Frames | Encoding, writing and syncing: p50 | p90 | p99 |
|---|--:|--:|--:|--:|
| under 20 | 3,635 | 0.8 | 3.0 | 8.6 |
| 20 to 100 | 1,872 | 1.0 | 4.0 | 9.0 |
| 100 to 300 | 2,202 | 1.3 | 4.5 | 10.2 |
| 300 to 1,000 | 545 | 2.1 | 6.3 | 12.6 |

The hundred frames that took over 15 ms were barely larger than the rest, at 132 kB against 92. They spent 8 ms waiting to begin, 7 ms in and after the sync, and 7 ms waiting for the loop.
With the log in memory, votes still took 160 to 200 ms at the p99. **So bundles stay in the frames.** A second log would need its own rules for torn writes, trimming, old disks and rescues, to gain a millisecond.
That holds for a disk which syncs 300 kB in about 2 ms. The stage `disk` will show one that does not.

**The fold's cores: a second of every claim.** Opening and verifying claims had five eighths of the cores, rounded down, so that votes would find one free. With 3 cores the fold ran 1.3 s behind beside an idle core.

**The scheduler.** Go has no priorities. In traces, up to 800 goroutines were ready at once, and the loop once waited 194 ms among them.

**The loop.** A vote waited for the rest of the loop's events, and then for the fold's and the desk's part of the tick, on its way in and again for each frame.

## What was tried

The variables choose a way in [the experiment's patch](../experiments/priorities/priorities.patch).

**Priorities alone did nothing.** These are the siege on 2 cores with the log in memory, three runs each, with an earlier form of the patch.

| Way | Votes' p99 | Claims' p99, s |
|---|---|---|
| As it was | 161 to 197 | 5.3 to 6.0 |
| 12 processors, so that the kernel schedules | 290 to 351 | 9.8 to 13.8 |
| And background work 10 nicer, on five eighths of the cores | 206 to 255 | 9.8 to 12.1 |
| The same on all cores | 188 to 237 | 7.5 to 8.5 |
| And slices of 0.3 ms for the other threads | 146 to 209 | 5.6 to 12.5 |
| `SCHED_BATCH` in place of niceness | 271 to 407 | 4.2 to 6.0 |

Strangers' goroutines then outranked the fold, and filled every spare processor. The hosts withheld some processor time from the first two rows.

**One change at a time.** These are 3 cores each, beside a liar who leads at first and floods everything. Each cell has two runs behind relays, and then two without.

| Way | `store`, p99 | Votes' p99 | `fold`, p50 | Claims' p50, s | Thousands of claims folded |
|---|---|---|---|---|---|
| As it was | 20, 18; 32, 26 | 67, 43; 139, 50 | 1,210 to 1,310 | 1.9, 1.9; 2.2, 2.4 | 480, 499; 433, 518 |
| Votes between any two events (`XHURRY=1`) | 14, 15; 19, 26 | 43, 28; 75, 124 | 1,170 to 1,390 | 2.0, 2.1; 1.9, 2.0 | 462, 459; 463, 454 |
| And 2 of 3 cores for checks and fold (`XBOUND=1 XTOK=2`) | 33, 27; 36, 27 | 102, 94; 163, 81 | 490 to 570 | 1.1, 1.1; 1.3, 1.2 | 547, 584; 630, 596 |
| All 3, at 5 nicer (`XTOK=3 XPROCS=5 XNICE=5`) | 22, 19; 29, 29 | 74, 61; 139, 86 | 390 to 1,000 | 1.0, 1.0; 1.6, 1.2 | 552, 610; 591, 590 |
| Whole jobs nicer too (`XPROCS=7 XWHOLE=5`) | 20, 22; 34, 31 | 70, 99; 144, 96 | 590 to 770 | 1.2, 1.2; 1.4, 1.4 | 611, 649; 567, 575 |
| And strangers give way (`XGATE=16 XTURN=1`) | 24, 19; 23, 19 | 99, 65; 70, 76 | 430 to 820 | 1.2, 1.0; 1.2, 1.4 | 608, 662; 562, 613 |

Votes come in bursts, so their p99 rests on a few events and is noisy. `store` is the steadier measure. More cores for the fold gain most for claims and cost votes, and niceness wins much of that back.
Giving way helps only without relays, as it should. Another gate, which let strangers on whenever the runtime had polled the network (`XGATE=16` alone), gained nothing: votes took 68 and 85 against 66 and 97.

**Chosen:** the second and the fourth rows, with strangers giving way. Whole jobs stay at the usual priority, since they hold locks that the loop needs.

## The collector

With those changes, `flood.json` on 6 cores each still had votes of 72 to 125, against 131 to 180 before. Two things stood out.

- **The desk's queue** was a sorted slice of pointers. While the collector marks, moving it calls a barrier for each, which took a quarter of the loop. It now holds no pointers.
- **The collector was at work for a third of the time.** The live heap was 0.8 GB, of which about a quarter has pointers, so the headroom was under 0.4 GB. An operator made over 0.5 GB of garbage a second.

These are single runs or pairs, with memory reserved to space the collections out.

| Heap | A collection every | Processors | `store` | `wire` | Votes' p99 | Claims' p50/p99 |
|---|--:|--:|---|---|---|---|
| 1.2 GB | 0.8 s | 8 | 43, 29 | 20, 14 | 177, 82 | 836/1,262, 758/1,081 |
| 2 GB | 1.8 s | 8 | 19, 14 | 7, 5 | 68, 56 | 692/979, 664/1,008 |
| 2 GB | 1.7 s | 18 | 14 | 1 | 53 | 647/967 |
| 8 GB | once in the run | 8 | 15, 13 | 4, 4 | 95, 29 | 664/1,090, 668/983 |
| 8 GB | once in the run | 18 | 9 | 1 | 36 | 684/999 |

So an operator's headroom is now eight times what must be traced, within 2 GiB and an eighth of the machine, and it has up to 12 spare processors. A first draft followed the rate of allocation.
Any stranger could then have grown an idle operator's heap, although a heap with few pointers is cheap to collect.
The garbage is about 10 kB for each claim, from dozens of places. The largest two, a bundle's pieces and the lab's own disk, now reuse their buffers.

The old and the new headroom then ran in turn, three times each on 6 cores and twice on 3.

| | `store` | `wire` | Votes' p99 | Claims' p50 | Claims' p99 | Peak memory, GB |
|---|---|---|---|---|---|---|
| 6 cores, before | 47, 24, 30 | 15, 11, 16 | 156, 60, 84 | 864, 733, 754 | 1,327, 1,008, 1,114 | 1.5 to 1.6 |
| After | 29, 17, 24 | 3, 2, 3 | 151, 67, 140 | 786, 700, 713 | 1,253, 983, 1,081 | 2.8 to 3.0 |
| 3 cores behind relays, before | 27, 27 | 10, 12 | 108, 99 | 778, 807 | 1,311, 2,228 | 0.9 to 1.1 |
| After | 33, 21 | 4, 3 | 113, 91 | 946, 832 | 2,474, 1,966 | 1.9 to 2.1 |
| 3 cores without, before | 29, 29 | 14, 14 | 699, 95 | 889, 877 | 3,654, 3,162 | 1.1 to 1.2 |
| After | 31, 19 | 6, 3 | 120, 195 | 1,655, 881 | 3,473, 4,522 | 2.3 |

The gain is small. On 6 cores the frame, the wire and claims are quicker in each pair, and the votes' tail is not. On 3 only the wire gains. An honest leader fell once, in the run with 699.

## After those changes

**The aim, a p99 within 20 ms of the calm one, is missed.** With every lane and port flooded, on 6 cores, votes took 7/60, 8/57 and 8/138, against a calm 6/10 to 6/12. Claims took 0.99, 1.01 and 1.43 s at the p99, and no leader fell.

Those three runs time a vote from the message that calls for it. Every figure above them timed it from the oldest votes that the loop had taken in the same turn, which may be a liar's that had waited in the liar's own queue.
By that older measure, three runs in turn with them gave 105, 140 and 367, the last while the host withheld 40 s of processor. So the two kinds of figure must not be compared.

`four-seats/bad-leader.json` at the full rate, on 4 cores each behind relays, ran once. Claims took 2.1 s in the first 15 s of the attack and 1.2 s afterwards, and votes 32 and 36 by the older measure.
The load sent 2.8% of its requests late, on 10 busy cores. Most of the gain over the first table's 25 s is due to the client's new schedule. Thirteen seats on separate machines have not been run since.

What is left, by the traces:

- **Long turns of the loop**, of 10 to 20 ms, at each checkpoint: `Fold.land`, `Desk.forgetDropped`, `Lanes.Land`, and encoding the fold's state. Votes wait for the turn to end.
- **A peer's votes wait among its bundles**, and behind other parties, once such a turn has left a queue. `inbox` is two or three times `return`.
- **The collector**, for about a tenth of the time.
- **Strangers still shared the process.** [The porter](the-porter.md) has since taken their connections.

## What the slow votes met

[A patch](../experiments/slow-votes/slow-votes.patch) notes each collection and each long turn, and sorts the votes by what they met. In `flood.json` at 0.4 on 6 cores, at the operator that the mob went for, in one run:

| A vote met | Votes | Over 30 ms | p50/p99, ms |
|---|--:|--:|---|
| a collection | 157 | 93 | 38/200 |
| a turn of over 8 ms | 163 | 37 | 21/76 |
| neither | 1,864 | 1 | 6/19 |

So the aim is met whenever neither happens. These are single runs or pairs with porters, and runs of one build differ by a factor of two, so only large effects show.

| Change | Votes' p99 | Verdict |
|---|---|---|
| As it was | 92, 47, 63 | |
| Votes go before the tick; smaller turns of the fold and the desk | 36 | Kept. The rows below have it too |
| Collections begun early, by a goroutine of their own | 66, 51 | Dropped. A trace had shown the loop queueing for 56 ms behind the goroutine that began one, but nothing was gained |
| Those, and the loop on a thread of its own, 10 less nice | 65 | Dropped. Long turns halved, but the votes' other goroutines waited as before, and it needs a privilege |
| Those, and a headroom of three times what is traced, in place of eight | 63 | **Kept.** The peak fell from 3.0 to 2.1 GB. Collections come nearly three times as often |

- **No collections at all was no cure.** Votes took 169 ms in one process and 39 behind relays, since every fresh page then faults.
- **Huge pages.** The heap had them only within its reserve. `BenchmarkClaims` took 4.2 and 4.5 µs of the loop without a reserve, and 3.2 and 3.6 within one, on a shared machine. That includes the faults. The advice now reaches 2 GiB beyond the reserve.
- **Encoding for peers** was 8 to 11% of the loop on separate machines, and now has goroutines of its own. That is one more hop for a vote, which the stage `outbox` times.
- **A wrong guess.** The fold's turn went from 2,048 items to 512, on the belief that a full loop would then tick more often. On separate machines it ticked only 10 to 30 times a second, so that capped the fold just when it was behind.
- **Packets are no lever.** An operator in a calm rush sent 28,600 a second for 28 MB, where full ones would be 19,500.

## Where it stands

**The aim, a p99 within 20 ms of the calm one, is still missed.** A calm vote takes 10 or 11 ms.

These ran in turn, with `--lanes 2.67 --scale 0.4 --pin 6`, and `--porters` for the new code. *Before* is f9346cf2, and *after* is ab7414ae. That also has lives, a new schedule of hedges and cheaper checks, so the gain is not this page's alone.
Times are p99 in ms, under attack. A vote's leaves out the outbox, whose work used to be on the loop.

| | Votes | Outbox | Claims, worst class | Updates | Peak, GB | Cores | Retries, thousands |
|---|---|---|---|---|---|---|---|
| `flood.json`, before | 281, 55, 93 | | 1,663, 1,221, 1,212 | 918, 541, 549 | 2.7 to 3.0 | 4.2 to 4.8 | 2 to 8 |
| After | 53, 43, 39 | 3, 14, 4 | 1,098, 1,081, 1,073 | 696, 684, 688 | 2.1 to 2.2 | 4.8 to 5.1 | 17 to 21 |
| `siege.json`, before | 115, 90 | | 2,458, 2,834 | 1,458, 1,933 | 3.3 to 3.4 | 4.5 to 4.7 | 0 |
| After | 57, 37 | 15, 4 | 1,475, 1,384 | 647, 614 | 2.4 to 2.6 | 4.9 to 5.1 | 10 to 21 |

No run left a call without an outcome, or had a violation. Before the attack an operator took 1.7 to 1.9 cores, against 1.1 to 1.3. The rise in the load's retries has not been traced.

What stands in the way:

- **The collector.** One vote in fifteen meets it at the operator that a mob goes for, and then takes three to six times as long. Its workers run at the votes' priority on every spare processor, and Go offers no way to lower them. Only a process with nothing but the log would escape it, and that needs the signer's frames to be split.
- **Single turns of 7 to 9 ms** at each checkpoint: `Fold.land`, and encoding and indexing the fold's state. To spread the first, the fold would have to tell a winner that has landed from one that has not, in the lookups on which its verdicts rest.
- **The loop is half full** in a siege on separate machines, and waits for memory. Over a third of it is the desk, and no other part is above a tenth or so.
