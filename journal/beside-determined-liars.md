# Holding the landrush beside determined liars

## The questions

Each was written before its machines were started. One machine offers 0.06 of the landrush, and its operators never run short of processor one by one.

1. **With the full rate and real processors, which of the liars' junk, the duplicates and the clients' retries keeps the backlog of `bad-leader.json` from draining, and what does each cure gain alone?**
   That takes 13 operators and 13 machines for the load, with few newcomers and large packets.
2. **With those cures, what do the workloads themselves do, with all their newcomers, ordinary packets and the guide's relays? Do the braids, and an earlier third seat, help or harm there?** That takes 13 operators, 39 relays and 39 machines for the load.

## The setting

13 operators of 8 cores and 13 machines of 4 for the load, in [the usual 8 sites](protocol-4-on-separate-machines.md#on-separate-machines), with 0.1% loss, packets of 60,000 bytes and no relays. It cost 113 core-hours.
The workload was `bad-leader.json` at the full rate of writes with `--submit`, but with 4% newcomers, a third of the lookups, and phases of 3, 12 and 20 s. The first two runs had 5, 15 and 25 s, with the attack from the tenth second.
A temporary patch printed each operator's windows, queues and stages twice a second, and the path of each slow write. That, and not the counters, found every cause below.

**Every figure is one run, and runs of one build differ by a factor of two.** The hosts nearly always withheld 2 to 4 of some honest operator's 8 cores, and beside four silent liars that operator sets the pace. So the table shows the trend, and few rows prove their own gain. No run had a wrong answer.

## What we had wrong

[We had blamed the operators' processors](at-the-full-rate.md). In the first run they used 3 cores of 8, and their loops were half idle. The rules were at fault, and the clients.

| Each row adds to the last | Lane and road, thousands a second | First phase of the attack: refused, p99 in s | The rest |
|---|---|---|---|
| As it was | 6, 42 | 16%, 7.4 | 27%, 9.8 |
| No backups in a stall; distrust of a seat that lures; a cap on each lane's unfinished claims | 6, 42 | 16%, 10.6 | 44%, 10.4, but updates 2.7 for 4.7 |
| Without that cap; three times `Behind`; copies from near peers | 6, 42 | 39%, 11.5 | 21%, 9.8 |
| Windows five times as wide; an epoch inherits its detours and caught peers | 5, 35 | 18%, 8.1 | 4%, 6.2 |
| The same without `churn` | 5, 35 | not read | 0, 4.4 |
| Windows that excuse what nine have stored; two free rejoins for a shard; checks in parallel | 5, 35 | 7%, 6.9 | 0.1%, 4.4 |
| Four runs with drafts of the client's record, in which one operator waited 3 to 6 s for paths, or the leaders fell | 5, 35 | 25 to 54%, 10 to 14 | 0 to 4%, 4.5 to 5.0 |
| A sample of paths | 5, 35 | 13%, 7.2 | 5%, 5.7 |
| Warmer links for shares; the client's own record | **4, 32** | 13%, 6.8 | 0, 4.1 |
| The same, with 3.8 cores withheld from one operator | 4, 32 | 32%, 11.1 | 20%, 11.8 |
| The same, with 3.5 | 4, 36 | 23%, 9.1 | 18%, 6.4 |
| That machine replaced; no lane beyond the fifth busiest | 4, 32 | 8%, 5.9 | 3.5%, 4.7 |

## The causes

| Cause | How it showed | Cure |
|---|---|---|
| Four liars had eight free rejoins | An epoch ended every 4.5 s for the whole run, and each end stopped the log for 2 s | The two free ones are the shard's. An honest reboot may then wait for `rejoin_checkpoints`, unless the epoch is that old already |
| Each end made operators forget who shuns them, and who sends false shares | The first block of each epoch took 1.5 to 2.3 s, and then 0.8 | The next epoch inherits both |
| Liars' share left the honest 19,400 claims a second | Arithmetic | The road for claims is 8 lanes. Wider lanes gave the liars more too: at 6,000 each, four falls left 260,000 claims due, and honest leaders fell |
| Only a log that decided nothing was excused | Seats closed whenever the fold paused, and took three rounds to reopen | A standstill is when nothing is *finished*. The windows' parking, and its three clocks, are gone |
| Beside every move, a claim takes 1.5 to 1.8 s with no queue | Windows sat at their first size, which then carries 1,500 a second | The aim is 2.2 s while the votes are prompt |
| `Behind` was less than one end of an epoch leaves | Receipts stopped, which every gauge read as a queue of 1.2 s | Twice as much |
| One false column put every envelope in doubt | One operator asked each peer for some 10 MB of paths, and its shares came behind them, 5 s late | It asks for 32 |
| A lane's bundles were checked one at a time | Lanes queued for a second at an operator with idle cores | Three at a time, while checks are quick |
| Copies were charged at twice their bytes, from the budget that blocks and paths need | By reading | True bytes, and a budget apart |
| While an epoch closed, nine operators bundled every early update again | 1,500 repairs a second at each | Not one that nine have marked good |
| **Clients came to suspect all 13 seats**, and went back to the nearest | Most slow claims were residents', and went to two liars first | A client times its seats itself |

## What failed

| | |
|---|---|
| No lane may have more unfinished than the fifth busiest, or than the seat's own window | It kept itself going, as [its forerunner](admission.md) did. Operators that the liars shun see no liars' lanes, and so capped honest ones. The rule that stayed goes by what has arrived, copies included, and has a floor |
| Excusing all that nine have stored, at all times | Beside liars who give receipts at once, a full link cost honest leaders their views. So did an aim of 1.8 s or more, whatever the votes did |
| Eight checks at a time, always | A starved operator's votes waited behind them |
| A client counts accusations, and ignores those of seats that are accused most | Liars framed the honest witnesses first, and were then never accused |
| A seat misses if a write is hedged | Once every claim takes 2 s, every seat misses |
| Every source may always queue 35 claims | Next to no newcomer was refused, but a queue could take seconds to drain |
| An idle lane saves 150 ms of the road | No gain that we could see |
| A lane's share follows the help that its seat gives | Not built. Liars would give each receipt and vote just too late to matter |
| Paths sent unasked | Not built. It would save half a round trip of the 0.3 s that one misdealt envelope adds to a block |

## The siege

A siege of 25 s, with a fifth of the lookups, gave claims a p99 of 14 to 28 s in nine runs, and **none of these changes clearly helped**. The registry itself took about 1.2 s whenever it was open. But the mob keeps it at the limit of its slowest operator, so the windows shut for seconds, and a client's retries then go round seats that are all full.
A lighter source may now push a heavier one's claim out of the queue. The version that ran there stopped after a few claims, since it looked only at the last in the queue.

## The whole workloads

This answers the second question, with the workloads unchanged, packets of 1,500 bytes and three relays for each seat. It cost 227 core-hours. Each row is one run, in the order in which they ran, and has [a report](reports/determined-liars). No run had a wrong answer.
The builds had the temporary patch for tracing. They lacked [the readers' new rules](readers-and-overloads.md) in part, and the shorter step that is described below. In most runs the host withheld about three cores from one honest operator.

| Workload | Lane, claims a second | Claims' p99, s | Refused, or no outcome | Updates | Lookups |
|---|--:|---|---|---|---|
| `bad-leader.json --submit`, by phase of the attack | 4,000 | 5.7, 4.8 | 25%, 12% | 4.4, 2.2 | 1.6, 1.4 |
| The same | 5,000 | 6.6, 3.6 | 12%, 0.4% | 4.5, 1.9 | 1.2, 0.59 |
| `claims.json` | 4,000 | 1.30 | 0 | | |
| `siege.json`, with a mob that went to the operators | | 6.1 | 0 | 4.3 | 2.7 |
| `claims.json` | 5,000 | 1.09 | 0 | | |
| The same with db7e27c | 4,000 | 1.47 | 0 | | |
| The same with this code | 5,000 | 1.12 | 0 | | |
| `siege.json`, with a mob that goes to the relays | 5,000 | 23 | 0.4% | 4.7 | 2.8 |
| `crowd.json` | 5,000 | 1.03 | 0 | 0.65 | 0.38 |
| `bad-leader.json`, through `Claim` | 5,000 | 14, 11 | 0.07%, 0 | 4.0, 2.6 | 1.5, 0.68 |
| `claims.json` with no liars | 5,000 | 0.80 | 0 | | |

One more siege never began, because the load's machines were not ready in time. **The first siege looked like a cure, and was none**: an operator with relays takes only 200 writes a second from strangers, so the mob had no teeth.
The braids were on in every run, so their own gain here is unknown. An earlier third seat was not tried.

**The default lane is therefore 5,000 claims a second.** Four full lanes then leave the honest seats 27,000, and the busiest seat of `claims.json` is well below its cap. It costs one more core in [the guide](../docs/sizing.md).
Two tests of a slow link then failed in the simulator: a queue of 163 ms against 160, and one change of view. A window's step was a time of its lane, so it had grown with the default. With a step of as many claims as before, both pass. Under wider rules it still grows.

### The tail of clients that stay

New clients' claims had a p99 of 4.5 s in the last phase of `bad-leader.json`, and 6.9 s in the siege. The rest of the tail is that of clients that stay, though `--submit` shows that the first run has room for nearly every claim.
By reading, a write that has been refused twice backs off for up to 2 s, and must then find a seat that it has not been to. Each place that a seat frees meanwhile goes to the client's newest write. So the oldest should starve.

A short siege shows such a tail on the simulated clock, in six minutes:

    go test ./internal/lab/bench -run SimulatedClock -v -workload ../../../experiments/admission/short-siege.json -scale 0.02

| Uncontested claims, s. Each row is one run, and adds to the last | Median | p99 | p99 outside the thieves' cities |
|---|--:|--:|--:|
| As it is | 6.9 | 26.6 | 25.8 |
| [The oldest claim takes each turn](../experiments/admission/README.md), so that no more is sent | 7.8 | 23.7 | 18.2 |
| A full seat rests only for the time that it names | 5.5 | 23.7 | 14.2 |
| It rests for 50 to 300 ms, and the back-off does not grow | 4.1 | 22.4 | 11.4 |

**So the order is only a part of it.** A client that rests gets less room than a mob that does not, and none of this helps much in the thieves' cities. None was kept: the last two would add to an overload, and that cost was not measured.
A seat that kept a refused claim's place for its source would need no haste from clients. That has not been tried.

## Mutations that the cures masked

Nine mutations were no longer caught once these rules were in. Liars can end only two epochs in a row by default, so the attacks that need more also run with the shortest wait. `Leeway` covers the first distant operator, so there is a farther one.
One limit was tightened from 15 s to 8, and two rules got tests of their own. In two cases a new rule stops the same attack, and the mutation removes both.

## What liars can still do

- **End an epoch**, twice at once and then every 30 to 60 checkpoints. Claims under way take about 3.3 s, and updates 3. Only overlapping epochs would cure that.
- **Deny the excuse**, by showing a last block to eight before they fall. Their standstill then counts as a queue.
- **Frame a seat** through a mob, so that its early hedges are bundled twice.
- **Be a newcomer's two nearest seats**, which costs it 1.6 s.
