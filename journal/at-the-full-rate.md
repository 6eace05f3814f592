# At the full rate

## The questions

Each was written before its machines were started. One machine of 32 cores offers 0.06 of the landrush, and has neither the packets nor the backlogs of the whole.

1. **Since [the collapse](the-collapse.md) the operator's loop has become cheaper. Does `claims.json` still take 1.1 s, and what fails first in `bad-leader.json`, `readers.json` and `crowd.json` once the load has enough machines?**
   That takes 13 operators, the guide's 39 relays, and 26 machines for the load, since 13 ran out of processor.
2. **Does one shard carry 80,000 claims or 20,000 updates a second, and if not, what does it carry and what stops it?** That takes 13 operators and 13 machines for the load, with large packets.
3. **With what those two showed mended, what does each workload do?** `claims.json` runs on the first 26 machines, as it always has. The relays and 26 more for the load are added only for the rest.

The sites and links were [those of the earlier runs](protocol-4-on-separate-machines.md#on-separate-machines). [reports/full-rate](reports/full-rate) has each summary. No run showed a wrong answer. The histories sampled 2% of the names in `claims.json`, and 0.2% in the larger loads.
Times are p99 in seconds. db7e27c was not run again. The three clusters cost 382 core-hours.

| Cluster | Processors | Packets | Code |
|---|---|--:|---|
| A | EPYC, family 26 | 1,500 | A draft with the first three cures below |
| B | EPYC, family 25 | 60,000 | The same with the fourth, and the day's other changes to the core and the liars |
| C | EPYC, family 26 | 1,500 | All five; 3725ac97 from when it had 39 machines for the load |

**The hosts withheld cores**, often 2 to 3.5 of some honest operator's 8 in A and C, and under 1 in B. The tunnels take about one more. Beside four silent liars that operator sets the pace.

## What was found

| Fault | How it was known | Cure |
|---|---|---|
| **The ledger's feed filled the operators' links** | Readers had been blamed, and we suspected Go's scheduler. But the first leader to fall had 2.5 cores idle, and 18,000 retransmissions in that second. In another run an operator sent 14 MB/s to its peers and 30 to mirrors, most of which had left their neighbours in the first seconds. By reading, a city's centre fetched from afar whenever its own operator was a moment late | A download waits for a near peer that would still be quicker, and asks one for a part that straggles |
| A slow client gave up two relays and called the operator | Operators behind relays took 500 calls a second in `bad-leader.json` | A handshake may take longer by four times what the TCP connection took |
| Envelopes with bad shares cost a mob nothing | By reading | A seat checks its own share first. It refuses those envelopes, and any that five operators have found bad, and fines their source. The lab's mob has turned to valid claims, so **the siege is harder than it was** |
| While an epoch closed, each review looked at every repair | Reviews took 7.9 of the loop's 30 s in `bad-leader.json` | A repair rests until it is endorsed |
| **A client's proof of the roster waited for a checkpoint** | The first phase of `claims.json` took 1.47 and 1.59, and only for residents, from 0.4 s on. The proof looked up the hash of zeros, which had since become the horizon | It looks up another. That phase then took 1.00 to 1.01 in three runs |

Only the last cure was measured alone. `readers.json` went from 8.7 to 1.09, but the loop had become cheaper too. **The first cure is partial:** an operator still sent its mirrors 14 to 26 MB/s, and most mirrors still left a neighbour once or twice, for a minute each time.

The refusal of a spoilt envelope is temporary. A final one was our first thought, but four liars and one honest seat could then have told a claimant that a saved claim was invalid.

We found no waste in the client. A newcomer's processor time goes to its handshakes (21%), its 13 dials (15%) and its verifying. The load simply needs 39 machines.

## claims.json

| Cluster | Load machines | Relays | Beside liars | Without | |
|---|--:|---|---|---|---|
| A | 26 | no | 1.47 | | Before the last cure. The phases at the full rate took 1.04 to 1.15 |
| B | 13 | no | 1.59 | | The first phase alone, with a whole history, to find that fault |
| C | 13 | no | 1.70, 1.50, 2.41 | 2.34 | Two load machines had 4 cores withheld, and the slow claims were mostly theirs. We stopped the series, and its next two runs were never fetched whole |
| C | 39 | no | 2.21, 1.37 | | Slow in the first two phases, for no cause that we found. The first began late, and with a new epoch. Three and two parts were cut off without a report. We stopped this series too, in its third run |
| C | 39 | yes | **1.10, 1.09, 1.13, 1.09, 1.07** | **0.81, 0.80** | One part of the first was cut off in its final lookups. At the full rate, 0.97 to 1.07 and 0.73 to 0.76 |

So there is no clean run of this code without relays. A phase has only about 120 updates, and in two runs of the five one phase's p99 was 1.0 or 2.0: a client waits 2 s for a seat that has served it before.

## bad-leader.json

These used `--submit`. The cells are the share of uncontested claims that were refused, and the p99 of the rest. **The goals are missed by far.**

| Cluster | Lanes | While the leaders fall | Afterwards | Updates then | Lookups then | Views beyond the liars' four | Cores withheld from the worst honest operator |
|---|--:|---|---|--:|--:|--:|--:|
| A | 1 | 65%, 8.9 | 62%, 9.2 | 10.4 | 1.1 | 0 | 3.5 |
| A | 2 | 60%, 10.7 | 43%, 9.6 | 5.1 | 2.0 | 1 | 3.1 |
| A, 45 s without `churn` | 2 | 66%, 11.5 | 83%, 10.9 | 5.7 | 3.9 | 7 | 3.1 |
| B, 45 s with no newcomers or relays | 2 | 24%, 11.5 | 10%, 7.9 | 4.7 | 0.7 | 0 | 0.8 |
| C | 1 | 70%, 11.0 | 69%, 12.3 | 12.8 | 1.5 | 3 | 3.2 |
| C | 2 | 74%, 11.4 | 68%, 11.5 | 10.2 | 1.8 | 7 | 3.0 |

More claims are refused than the 43% of [the last entry](the-collapse.md), whose load was itself failing, and whose liars were weaker. Next to no lookup or update fails any more.

We had guessed that the eight ends of epochs were the cause, and the run without them was the worst. The counters show this instead:

- Four falls leave 130,000 to 150,000 writes due at once. Most operators fold them in 3 s, and the one with the fewest cores in 6 to 9. No checkpoint is certified meanwhile, so receipts stop.
- That operator's loop then stays 80 to 100% busy. Its votes are late, which lets the liar who poses as a straggler be believed, and every window falls to its least.
- Each seat's lane of updates stays full of hedges and repairs, about four for each update.

Nothing here keeps liars' junk out of that backlog, or makes a refusal cheaper. Wider lanes let more junk in, so the default rules stay.

## What one shard carries

Cluster B, with `--lanes 3 --submit`, careless liars, and no newcomers or relays. Each column is one run, whose steps lasted 12 s. Nothing was refused.

| Claims a second, beside 2,000 updates | p99 | Updates a second, beside 2,000 claims | p99 |
|--:|--:|--:|--:|
| 30,000 | 0.95 | 5,000 | 0.39 |
| 40,000 | 1.01 | 10,000 | 0.40 |
| 50,000 | 1.07 | 15,000 | 0.42 |
| 60,000 | 2.77 | 20,000 | 0.43 |

The operator's one loop is the limit: it was about 70% busy at 50,000, and 85 to 100% at 60,000, with a core or more idle. A fifth of it is lookups in maps.
`capacity.json` itself failed. Of 80,000 claims a second 35% had no outcome, and the rest took 25 s. Only about 45,000 a second became due, while each seat refused 30,000. The updates that followed met that backlog, and took 2.2 s.

## The other workloads

All had relays.

| | Cluster | Result |
|---|---|---|
| `readers.json`, on links that were not narrowed | A | Beside the readers claims took 1.09, updates 0.50 and lookups 0.37. No view ended |
| `crowd.json` | A | One load machine of 26 had 4 cores withheld and collapsed, so 3% of lookups failed and the headline was 20.7. The other 25 saw 0.99 to 1.27 |
| `crowd.json` | C | Claims took **1.16**, updates 0.64 and lookups 0.34. None of 19 million operations failed |
| `siege.json`, through `Client.Claim` | C | In the attack 1.1% of claims had no outcome, and the rest took **27**. Updates took 6.9 and lookups 3.0. In the next 5 s those were 3.0, 2.3 and 0.75, and then 1.1, 2.1 and 0.29. The last entry's 6.1 was with `--submit`, beside the weaker mob. A mob's valid claims cannot be fined, and only allowances bound them |
| `opening.json` | C | All 1.2 million claims had their outcome, with a p99 of 11.5, which includes the window. Lookups went from 0.28 to 0.32, but updates from 0.37 to 0.95 |

`long-siege.json` was not run, for want of time.
