# No timers on liars

## The problem

With [one schedule](one-schedule.md), a write whose two nearest seats lied waited 0.8 s for its third, and then for a round of receipts if a liar had shown that seat a bundle. A loser then made a lookup. In `bad-leader.json` the losers' p99 was 2.4 s on the simulated clock, with no end of an epoch.

## The limit

These are mean milliseconds from a trace of that workload's last phase, at a scale of 0.04.

| | Connect | Client | Desk | Receipts | Order | Shares | Certify | Lookup | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| No liars | 3 | 5 | 8 | 167 | 245 | 54 | 100 | 0 | 580 |
| Before: all claims | 3 | 53 | 12 | 241 | 500 | 74 | 139 | 114 | 1,140 |
| Before: the slowest 2% | 21 | **807** | 41 | 246 | 498 | 75 | 124 | **298** | 2,110 |
| After: all claims | 3 | 37 | 12 | 240 | 511 | 74 | 163 | 12 | 1,050 |
| After: the slowest 2% | 11 | 152 | 19 | 266 | 581 | 75 | 203 | 151 | 1,460 |

Four silent liars make every one of seven hops wait for the farthest honest operator, which by `wan.json` gives 0.80 s at most. A lying leader may add `Slack`, 0.25 s. A newcomer in Europe whose four neighbours lie needs 0.26 s to shake hands with its fifth seat and send the claim, and 0.05 s for the reply.
So **the limit of the p99 is about 1.35 s**, or 1.1 s if the leader is honest. What is left above that is the pauses between seats, and a notice's round trip when a liar has carried a claim and kept its outcome.

## What each change gains

Each cell is one run on the simulated clock, at a scale of 0.04 with 12% newcomers, 104 or 200 clients and no ends of epochs. It is the p99 in seconds of the worst class of claims, and then of updates.

| | `bad-leader`, before the attack | Its last phase | `siege`, outside the thieves' cities | Its updates in all cities |
|---|--:|--:|--:|--:|
| Before | 2.17 | 2.36; 1.28 | 2.24; 0.48 | 2.2 to 4.0 |
| Five seats in turn, lanes that are shunned, and proofs of losses that often failed | 1.72 | 1.85; 1.01 | | |
| The same with the proofs mended, and updates judged by their certificates | 1.45 | 1.49; 0.84 | 1.76; 0.47 | 2.1 |

Honest seats bundled a claim 1.06 times in `bad-leader`, and 1.12 to 1.32 times in the siege, where the windows keep claims waiting at the desks.

### Five seats in turn

A client cannot learn early that its write is being carried. The word of four seats proves nothing, and nine receipts take 0.3 s. So a new or wary client asks five without waiting, and the seats avoid the duplicates.

| The pause between seats | p99, s | Bundles for each claim |
|---|--:|--:|
| 50 ms | 1.75 | 1.34 |
| **The round trip to the last seat and 30 ms, from 60 to 120** | 1.49 | 1.06 |

A bundle's detour by way of a seat is at most the client's round trip to that seat, which is why that is the right pause.
Three random seats would all lie for 1.4% of claims, which is too many for a p99. A client that stays still uses two seats until a write is slow. We first made it wary when a far seat answered, but liars who pass on outcomes would have kept it at ease.

An update is marked as a hedge only while over 64 writes are under way. At first none was, and their certificates then filled a slow link until a large job failed. On a path that thieves delay, the demand that followed a notice was delayed too, which had doubled the siege's updates in those cities.

### Lanes that are not waited for

A newcomer has no memory, but seats do. See [letdowns.go](../internal/core/admission/letdowns.go).

| Weighed | Verdict |
|---|---|
| No memory: all holders step in when the first seat's receipts are overdue | By arithmetic 0.1 s slower, and three bundles for each lured claim |
| A memory in the client | A mob cannot mislead it, but a quarter of the claims are newcomers' |
| Blame only for missing receipts, which a mob cannot cause | A liar would spoil one peer's slip instead |
| **Blame for each write, with a budget for needless backups** | Chosen |

The first draft gave a lane credit for any write that it got through, and liars earned that by copying honest updates. The second blamed honest lanes on a full link, whose queue then rose from 140 to 164 ms.

**What liars can still do.** They can fail one write in eleven and still be waited for, as `tease` does. A mob can make honest lanes fail and so spend the budget. Either way a lured write waits for one round of receipts, about 0.35 s.

### Losers

A loser needs to know that the winner held the name at some moment during its call.

| Weighed | Verdict |
|---|---|
| A lookup of the operators' heights, made as the claim leaves | Every claim would pay for it, and it is no help for a name that was taken long ago |
| The seat looks the name up once it is opened | A whole round trip from then on, so the slowest losers gain nothing |
| The log's word that the claim has lost | It misses an update that has been certified early |
| **Each operator vouches for the block's losses, with a bit for each that it leaves out** | Chosen. It is a statement whose nonce is the envelope, and arrives with the winners' certificates |

It costs about 2 kB for each loser, which is less than the lookup did, and an entry for every 32. At first a third of some runs' proofs never formed, because a list depended on whether a duplicate's winner had reached the ledger.
A client that has several claims of one name still begins a lookup for some. Draws keep the lookup.

## What it costs

A newcomer makes five handshakes where it made two, and sends its write five times, also when nobody lies. Beside careless liars a claim was sent 4.1 times, against 2.2.

In a shortened `readers.json` with links of 6 MB/s, the lookups' p99 rose from 0.48 to 1.45 s, and 2 of 60,000 were refused where none had been. That of claims rose from 0.92 to 1.01 s. Beside `tease` the claims' p99 was 1.52 s, and that of updates 0.96 s.
`overload`, `blip`, `opening` and `heist` were not compared, and there is no run of real processes on one machine.

## At the full size

On separate machines, `bad-leader.json` still left 17% of the claims without an outcome. In its last phase newcomers had a median of 1.5 s and all had outcomes, while clients that stay had one of 8 s. After a refusal such a client sends a seat only one write for each that is answered, and each further refusal undoes its growth.
[Two for each](../experiments/admission/double-credit.patch) passes the client's tests of overload, and [one run at full size](where-the-time-goes.md#last-this-release-and-double-credit-on-the-same-machines) did not prove a gain.
