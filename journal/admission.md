# Admission: a queue is not lateness

**The windows described here have given way to [feeds and a brake](feeds.md).**

## The problem

A seat's window narrowed whenever its claims took over 1.2 s. Distance, a slow leader and a change of leader all do that with nothing queued anywhere, so the windows answered each by refusing a landrush: 45% of it while four leaders fell,
and 83% beside one distant operator. Yet the windows are what keeps a full link from collapsing, since they are clocked by what gets finished. A stated backlog in their place cured the refusals and failed nine of the simulator's rushes.

## The trial

Every design ran on the same traffic: the simulator's landrush of 20,000 claims a second, on links with a third to spare, with clients that retry. [experiments/admission](../experiments/admission) has the trial and the designs that lost.
A cell is the share of claims with no answer, their p99 in seconds, and the changes of view that an honest leader suffered. Each is one seed.

| | Before | Z: a later aim | A: without the log's time | C: what is finished | D: an aim for each stage | **B: a measured queue** |
|---|---|---|---|---|---|---|
| A leader adds 200 ms, four are silent | 0, 1.56 | 0, 1.10 | 0, 1.10 | 0, 1.14 | 0, 1.16 | **0, 1.23** |
| A needed operator is 300 ms farther | 83%, 5.8 | 0, 1.6 | 0, 2.4 | 5%, 2.8 | 23%, 3.3 | **0, 2.2** |
| Four leaders stall: the first 4 s | 45%, 5.0 | 16%, 3.7 | 6%, 3.7 | 0.1%, 3.8 | 7%, 3.7 | **0, 3.8** |
| The next 4 s | 39%, 3.1 | 16%, 2.6 | 18%, 2.6 | 8%, 2.9 | 33%, 2.5 | **0, 1.1** |
| A needed link is halved | 54%, 4.2 | 64%, 5.2, 1 view | 62%, 4.7, 2 views | 49%, 4.0 | 56%, 4.3 | 54%, 3.7 |
| All links are halved | 60%, 3.8 | 77%, 7.4, 5 views | 71%, 6.2, 4 views | 60%, 4.2, 1 view | 57%, 4.6, 1 view | 59%, 3.4 |
| One is halved, and liars give receipts at once | 57%, 4.2 | 74%, 7.6, 1 view | 70%, 6.7, 4 views | 56%, 4.5 | 60%, 5.0 | 56%, 4.5 |
| The same, and they endorse at once | 56%, 4.6 | 68%, 8.1, 2 views | 63%, 9.3, 4 views | 64%, 6.4, 2 views | 74%, 7.7, 4 views | 65%, 4.7, 4 views |
| A needed operator is short of processor | 36%, 2.9 | 67%, 5.6 | 44%, 3.6 | 32%, 3.0 | 21%, 3.2 | 52%, 3.3 |
| Twice the road, on links that it overfills | 71%, 5.1, 1 view | 73%, 8.8, 6 views | 74%, 8.4, 4 views | 71%, 6.4, 1 view | 67%, 7.9, 2 views | 66%, 5.0, 2 views |

A halved link can carry about 60% of this rush, and less once refused clients try again.

**B is worse than before in two rows.** It keeps a starved operator's queue short at the price of more refusals. And liars who hide a full link from it cost honest leaders their views, which they did not before.

- **Z** aims at 1.8 s, with a window of up to 4 s. **A** leaves the time in the log out, and aims at 0.9 s for the rest. Both cure lateness, and both depose leaders on a full link.
  We had thought that the aim was what protected the links. It was mostly the window's small cap: a wide window lets a queue of a second build up before the first late claim is seen.
- **C** keeps the cap, but lets it grow to what has been finished in the last 1.5 s, and stops the clock while the log stands still. It is nearly as good as B, but finds a queue late, and mistakes the gaps of a congested log for a standstill.
- **D** holds receipts, the log and the fold each to its own constant. Constants that allow for distance are too loose for a queue.
- **B** is C with a gauge, and was kept.

## With real clients and liars

These ran on a simulated clock, at a scale of 0.04 with `-submit`, from shortened workloads in which 3% of writers are newcomers. Cells are claims' p99 in seconds and the share refused, in the first seconds of the attack and then in the rest.

| | Before | After |
|---|---|---|
| `dally`, `shun`, `bypass` and `straggle`: 4 s, then 8 | 2.65, 0.4%; 1.43, 0 | 2.08, 0; 1.31, 0 |
| Again | 6.62, 50%; 3.49, 25%, and four leaders fell | 1.68, 0; 1.30, 0 |
| Again | 2.33, 0.1%; 1.50, 0 | 1.71, 0; 1.28, 0 |
| `lure` | | 2.74, 0; 1.56, 0 |
| `churn` | | 1.45, 0; 1.52, 0 |
| `starve` | | 3.03, 0; 3.26, 4.9% |
| All of `delay`: 8 s, then 12 | 13.4, 60%; 5.5, 36%, and four fell | 6.0, 10%; 7.2, 24% |
| The same, with lanes a quarter wider | | 8.8, 28%; 4.7, 11%, and four fell |
| Five operators pause for 5 s: the third second after it, and the fourth | 2.26, 0; 1.48, 0 | 2.44, 0.2%; 1.25, 0 |
| Twice the road: refused, and refusals that took over 1 s | 32%, 17% | 32%, 15% |

The last two rows are of a draft with the same gauge and a slightly different least window. Neither case changed: the registry was already back 3 s after a pause on wide links, and slow refusals come from the client, which backs off between seats.

**All of `delay` is still far from its aim.** In those 20 s the liars end five or six epochs, and each end has every desk bundle again what it holds, on a road that `starve` has filled. No window can cure that.

On real processes, `claims.json` in small gave 2.3, 12.0 and 2.8 s before, and 3.1, 1.7 and 7.7 after. The machine was so busy that the load was late in all six, so they show nothing.

A seat might wait for a peer's bundle of a hedged write unless that peer has lately let it down, which would halve the bundling of updates. Beside `lure` that gave 1.57 s against 1.56, and beside all of `delay` 23% refused against 24%. It was not kept.

## The rules that were kept, and what each gained

1. **The gauge.** A peer's queue is how much longer its receipts for this seat's bundles take than the quickest that it has given. The ninth shortest counts, which liars can shorten but not lengthen. The window steers that to 150 ms.
   Against C, the median claim on a halved link took 1.67 s in place of 2.22, and on halved links 1.94 in place of 2.63. At 200 ms about half of that was lost.
2. **A hidden queue.** Liars can give their receipts and endorsements at once and withhold their votes, so that only the log waits for a slow operator. One liar can as easily pose as that operator.
   So the longest queue counts, but only as far as the log takes over 0.8 s. Without that, this case was a collapse: 9.4 s at the median, against 2.5.
3. **A standstill is excused.** While the log decides nothing and the gauge shows no queue, bundles that nine have stored leave the window and do not age. The links are idle then, so it is the best time to use them.
   Reports come half as often once 80 are undecided, so that receipts last for four falls: without longer-lasting receipts 8 to 33% were still refused. Allowing 240 reports did the same, but let a liar store a quarter more junk, which `TestFloodsLeaveMemoryBounded` caught.
4. **The size follows what is finished**, beyond 0.6 s of the lane. A fixed 0.9 s cost leaders beside flatterers in three seeds of five, and a fixed 1.2 s in the one that we ran.
5. **The backstop** is 1.5 s, and more if nine receipts take longer with no queue than any round trip on earth.
6. **The desk's room follows its queue.** A full road gives a seat half of its lane, so by arithmetic a full room takes 1.7 s to drain. After a pause, claims waited 2 s at seats that were well.
7. **A claim in doubt that is late counts twice**, since a mob's quick claim widens a window by up to twice its cost.

## What failed

| | |
|---|---|
| Shutting the window while claims are late, and leaving its size | It reopened sooner after a pause, which kept the paused operators' queues from draining. `TestRushAfterAPause` failed in four seeds of five, against none |
| Narrowing only once in each spell of lateness | Four leaders fell when, with an aim of 1.3 s, all links were halved |
| Excusing every standstill, within a credit | Five paused operators are a standstill too, and then a full window met their backlog |
| Timing the votes apart from the leader | Not built: a leader can make the votes late too, by showing its block late to one needed operator |
| Smaller room by what has lately been finished | Nothing has been finished when a rush begins, so a burst was refused |

**`TestRushAfterAPause` rests partly on luck.** Before this work it passed for two world seeds of six, with a p99 of 1.7 to 2.3 s against its limit of 2. It passes for seven of eight, at 1.2 to 2.1.
The paused operators' links need about six seconds to drain, and each claim that they take on meanwhile is late. Halving the least window is what gained most.

## What liars can still do

- **Deny the excuse.** A leader that slows the log to over 0.95 s just before it falls, while a fellow poses as a straggler, has that standstill counted. By reading, the rush then fares as it did before. It costs the liars the lead.
  We see no cure, since an honest operator with a full link looks the same from outside, and to excuse that one made claims take 10 s.
- **Depose leaders beside a full link**, by hiding its queue from the gauge. Claims go on.
- **Fill the road.** That is a true queue. Four lanes leave the honest 9/13 of the road, and the landrush needs 77%.
- [Favour a mob](bugs/favoured-mob.md).

## On separate machines the windows still collapsed

Counters from real machines showed three causes, each with idle links.

| Cause | Cure |
|---|---|
| A leader that keeps one operator content makes the log take about 0.95 s. That was the very time beyond which the gauge believed a liar who poses as a straggler, so 20,000 claims a second fell to 5,000 | The gauge goes by the time from an operator's own prepare to the decision, in which the leader has little say. A claim's wait to be proposed is taken off its age |
| After four leaders had fallen, many windows' worth of claims finished late, and each narrowed the window | Such a backlog counts as one round, and later claims age from when it has cleared |
| Receipts stop in a long standstill, which read as a queue | Those bundles are not timed |

`TestRushBesideALeaderWithOneDarling` is the first of these in small. These changes were measured only together. With them and lanes twice as wide, 26 s of `bad-leader.json` on the simulated clock, at 0.02 of the rate, had nothing refused and a p99 of 4.7 s. Without them, lanes three times as wide had 28% and 4% refused in its two phases, and the old lanes 45% and 30%. Each ran once.

Liars keep to no window, and the second window allows more lateness than the first, so they can have whatever honest seats give up. Two rules were tried against that.

| Rule | Result |
|---|---|
| While a seat narrows its window, no lane gets more receipts than that window | **It kept itself going.** A seat whose receipts were put off saw a queue, narrowed its own window, and put off the others. 10 s after a slow link had mended, 63% of claims were still refused |
| A window is at least 3/4 of what the busiest lane holds | A full link's queue rose from 100 to 197 ms, and a paused operator took longer to catch up |
| The same with 1/2, and only while there is no queue | Kept. Its own gain was not measured |

A wrong turn: two rushes that sit near their limits failed by a tenth after these changes, and we let the simulator's links count the smaller bundles. They passed, and three mutations were no longer caught, so that had only made the tests easier.
The weights are back. The slow claims after a pause were those of seats whose own links were still behind, and such a seat now refuses. A full link's queue also settled at 165 ms where 150 were meant, because of the window's fixed growth, which the aim now allows for.
