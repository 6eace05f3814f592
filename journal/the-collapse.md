# The collapse beside four bad leaders

## The questions

Each was written before its machines were started. [At the full rate](protocol-4-on-separate-machines.md), `bad-leader.json` had 72% of claims and 82% of lookups refused. One machine of 32 cores can offer only 0.06 of that rate, and shows no such thing.

1. **Which move starts the collapse, why are lookups refused, why do honest leaders fall, and do relays prevent it?**
2. **With the cures below, does `bad-leader.json` hold at the full rate, with and without relays, and at which width of lanes? What do `crowd.json` and the siege do there?**

The setting was that of the earlier runs: 13 operators and 13 machines for the load, of 8 cores each, in 8 sites, with 0.1% loss and packets of 1,500 bytes. We had planned one relay for each seat, and used the guide's three, of 4 cores each.
A "short" run is `bad-leader.json` cut to 6 s of calm and twice 12 s of attack. **Every figure is from one run.** The first cluster's hosts withheld 1 to 4 cores from each operator that we read. The second's mostly withheld under 1, and some of its processors were older. The two cost 247 core-hours.

## What was found

Operators now count why they complain and why they refuse. That showed no single move at fault. **Any stall of the log for some seconds set off three loops, each of which kept the registry down.**

| First cluster, short runs | What happened |
|---|---|
| All moves | 22% of lookups were late or refused in the first 3 s, and 46% in the next 3, **before the attack**. Under it, honest leaders fell every 2 s |
| The same, with strangers never limited | Lookups were well in the calm, but claims collapsed before the attack, and then everything did |
| Only `dally`, `shun`, `bypass` and `straggle` | One liar led for 18 s. Windows fell from 2,400 kB to between 150 and 950, and claims from 20,000 a second to about 5,000, on links with a queue of 5 ms |
| Only `starve`, without relays and with | The four silent leaders fell, and the registry did not recover |
| Only `churn`, with relays | The same. Three honest leaders fell, each about 2 s into an epoch |
| All moves, with relays | The calm was clean. The attack collapsed it, with 40 dials for each newcomer |

A run of `churn` without relays was not read. Two of `lure` were stopped before they said anything, and the first with relays had no load, which was ready too late.

1. **The windows took a standstill for overload.** Four falls leave over 100,000 claims due, and these machines fold about 35,000 a second. So every claim was late, and every window fell to its least although the gauge showed no queue. [Admission](admission.md) is where that is cured.
2. **The rule for the link took a busy machine for a full link.** Pings were 5 to 20 ms late on any loaded machine, so strangers got the floor. Each refused lookup went on to four more operators and was then retried. An operator that was offered 2,300 lookups a second refused 10,000 to 20,000.
   Updates failed with the lookups that their owners needed.
3. **Newcomers multiplied their packets.** By reading, one that needed a further seat dialled another every 50 ms until one answered. A slow handshake began a second race among all. After 3 s it renewed its proof of the roster by a lookup, and so raced for the mirrors too.
   These machines carry about 100,000 to 140,000 segments a second each way, their tunnels' own included, and without relays the calm already takes most of that.

Honest leaders mostly fell as `undecided`: they proposed in time, and the votes did not come. The first after the liars fell as `late`, with four seconds of reports to propose.

## What was changed outside the core

| Change | Effect |
|---|---|
| Strangers keep half of their first allowance while the queue is under 20 ms, and an eighth from 35 ms on | Without relays, all lookups of the first 3 s were answered in three runs, where 22 to 36% had been late or refused |
| After its first race a writer dials only as many seats as it lacks. A hedge needs no lookup while its checkpoint is recent | A stall costs 16 dials in the test. On the cluster, with relays and the load's retries, 40 became 21 |
| A caller who will not wait dials its last three seats together, and asks five with no pause | A newcomer is told of an overload within 1 s in the test |
| A claim's third seat is the farthest that is connected | Not measured alone |
| A connection whose bundle overruns its lane is left unread for the time that the lane needs for those bytes | The cluster ran a fixed 200 ms, under which overruns went on for over 30 s after the siege. The present rule has only its test |
| Acknowledgements ride on replies from a connection's start. The lab states an address in the first packet, and not in its own | Not measured alone |

| Not kept | |
|---|---|
| Raising the strangers' allowance to that floor at once | It swung with the queue, and votes waited 63 ms on a narrow link, against a limit of 40. It grows by 6% a step |
| Fewer than 13 dials in a newcomer's first race | By arithmetic, a random few add three long round trips to a quarter of all claims, and a staggered race ends no sooner on a busy machine. A dial that loses costs three small packets |
| Believing overload for a second longer, and shedding lookups that are overdue but not refused | On the simulated clock, at `-link 5`, 1.4% and 0.5% of refusals took over 1 s, against 0.8% with neither |
| Receipts that outlast a longer standstill: 260 reports, and a second window three times as wide | Refusals began 4 to 6 s into the attack all the same. Four operators then crashed, as below |

**The second cluster found a crash.** A large block is drawn in several turns, and between them a winner may be in no list yet. A watch of its slot made the operator panic. Five honest operators died so, in two runs with lanes twice as wide. `TestAWinnerThatIsNotListedYetHasNoCertificate` guards it.

## The second cluster

These runs had the cures of the windows too, and used `--submit` but for `crowd.json`. No history showed a wrong answer, though each sampled only 0.2% of the names, and the runs without a report were cut off before their final lookups.
Claims are the uncontested ones, and times are p99 in seconds.

| With relays and default lanes | Claims with no outcome | p99 | Updates | p99 | Lookups | p99 |
|---|--:|--:|--:|--:|--:|--:|
| `bad-leader.json`, before the attack | 0.02% | 1.6 | 0 | 0.75 | 0 | 0.37 |
| While the leaders fall | 44% | 26.2 | 13% | 20.7 | 8% | 8.2 |
| Its last phase | 43% | 28.3 | 26% | 18.6 | 16% | 9.7 |
| `siege.json`, during the attack | 0.6% | 6.1 | 0 | 4.5 | 0.002% | 3.3 |
| The next 5 s | 0 | 2.8 | 0 | 2.1 | 0 | 0.63 |
| The last 15 s | 0 | 1.8 | 0 | 1.8 | 0 | 0.29 |

**`bad-leader.json` is still far from its goals.** No honest leader fell in that run, but eight epochs ended, each stopping the log. The load's machines ran out of processor, and six of them out of sockets, so they sent 6% of requests late and never sent 47,806.
Part of those times is therefore the load's: the honest operators' own mirrors refused only about 4,000 names. 45% of the refusals of writes took over 1 s.

**The siege is outlasted**, with its load on time, but misses its goals of 4, 1.5 and 0.6 s. A newcomer made 13.5 dials, and 14% of the refusals of writes took over 1 s.

| Other runs | |
|---|---|
| Short, without relays, with lanes 1, 2 and 3 times as wide | **All three collapsed.** Next to no claim had its outcome within 3 s, and honest leaders kept falling |
| Short, with relays: default lanes | 35% and then 21% of claims had no outcome. No honest leader fell |
| The same with lanes twice as wide | 41% and 34%. Three honest leaders fell. Wider lanes let in more of the liars' junk than these machines can fold |
| `readers.json`, with relays, on links that were not narrowed | All 300,000 lookups a second were answered, with a p99 of 0.52. But claims went from 1.5 to 8.7 s, 2.4% were refused, and eight views ended. The loop that we read was 85% busy, and its link's queue about 10 ms |
| `crowd.json` | It collapsed, and left no report. The load's machines were out of processor within 5 s of the rush, so it does not measure the registry. But slow clients left the relays for the operators, 1,500 a second for each, and one operator's link gathered a queue of over 1 s |
| 80,000 claims a second and then 20,000 updates, beside careless liars, with lanes three times as wide | About 25,000 writes a second became due, and honest leaders fell. Under the updates the loop was full, and the backlog grew until the operator that we read dropped out. It left no report |

## What is left open

- A standstill of the log still ends in refusals, and refusals cost more packets than writes do.
- A client that is slow for its own reasons gives up on a relay after 1 s, and calls the operator.
- `long-siege.json`, `lure` alone and the mob alone were not measured.
