# Overload, and the road

The third core met its aim for a landrush only while nothing went wrong. Offer it more, kill its leader or attack it, and it collapsed and stayed down. This page tells of the causes, in the order in which we found them.
Nearly all were one fault in different places: **something sent more when things were late.**

The figures are single runs on separate machines, in [the usual setting](reports/third-core.md), as the code changed. Unless a row says otherwise, the workloads were shortened and had almost no lookups.
Only the ends of this path are commits: it began at 49cbd4f, and be6ddb1 has all but the last two sections.

## What a machine can carry

We had believed in a hard limit of 40 MB/s. An idle machine with four peers carried 63 MB/s each way, or 98,000 small packets each way, and a ping beside that was no slower. A busy operator with 25 to 77 peers
gives out at about 100,000 to 130,000 packets in both directions together, whatever their size, and sooner if its host takes its cores away. Lookups' p99 is a good gauge of that, since a statement waits for nothing but the network.

## Three times too many claims

Here 75,000 claims a second were offered for 15 s, between stretches at 20,000.

| | Completed a second | Changes of view | Refusals at each operator | MB/s into it | Lookups' p99, ms |
|---|--:|--:|--:|--:|--:|
| All lanes held to one total | falls to almost none | 5 | 620,000 to 870,000 | 50 to 71 | 1,073 |
| A client leaves a full seat alone for the time that it names | none at times | 6 | 510,000 to 650,000 | 49 to 70 | 1,081 |
| Or for ten times as long as the refusal took; and the cures of the next section | 4,000 to 28,000 | 5 | 88,000 to 233,000 | 41 to 63 | 663 |
| Clients write through relays; no copies while six lanes are late | 22,000 to 29,000 | 0 | | | 270 |
| A desk sends only when its own lane is free | **27,000 to 28,000** | **0** | 73,000 to 154,000 | 44 to 50 | 280 |

**The road.** Thirteen full lanes were more than a link carries, and yet one lane was too narrow for a seat that takes in a lying neighbour's clients: 3,080 claims a second, against 2,850. No single rate could mend both.
So a lane now carries 4 MB/s, and all the lanes of a class together carry as much as seven. They share that *road* by start-time fair queueing. We derived the seven from the roster's size, to spare the roster a rule.

**Holding back receipts was not enough.** Desks still sent at the full rate of their lanes until their room was gone, and then all stopped together. One seat bundled 2,249, 63, 2,096 and 47 claims in four successive seconds, and the peaks filled the links.
Every desk already sees the same road as its peers do, so it now sends only when its own last bundle has got through its own copy of that road. That takes one line, and has no round trip in its loop.

**Clients were the larger part.** Each refused claim was offered ten times, at a kilobyte each. Obeying the seat's time to retry hardly helped: a far seat is sent a whole round trip's worth before its next refusal comes back, and a busy client nearly always found one of its
seats open. A rest in proportion to that round trip bounds the waste. But a client beside a mob needs the small share that each seat gives it, so a resting seat is still sent one write for each that it answers.

**Copies made a slow link slower.** An operator whose bundles were merely late heard nine receipts for each, and fetched it again: 3,000 to 4,500 copies in 15 s. Liars can make only four lanes late, so with six the operator now waits.

## Two dead leaders

| [leader.json](../workloads/leader.json) | Changes of view, where 2 are needed | Claims refused after the second |
|---|--:|--:|
| Before | 10, and the load had not finished when we stopped it | |
| With the cures below | 6 | 30% |
| And through relays | **2** | **none** |

Each change of view caused the next. We found five reasons, and cured them together, so we cannot say what each was worth.

1. Every operator sent the new leader every undecided report, about 16 MB in all, and its leave waited behind them. Pulses now say what their sender has heard.
2. The leader's own votes waited behind its backlog of blocks. Blocks now have a connection of their own, and are kept small.
3. The new leader had no more time than an old one, though it must first gather locks. It now has 600 ms more. That is the one timer that this work added.
4. The fold took 34,000 claims in one go, on all cores and in a few turns of the node, and the operator made 31 batches in that second in place of 110. It now draws a few blocks in each turn, and checks signatures on half of the cores.
5. After 2 s every client sent every write to a second seat, and then to three more, each of which answered it. A client now hedges only a few probes until something later gets through.

**Relays are part of the answer.** A quarter of claims come from new clients, whose races and handshakes are a third of an operator's packets, and more in a stall. Without relays [claims.json](../workloads/claims.json) still holds, but the whole crowd does not.

## The crowd

| [crowd.json](../workloads/crowd.json), with liars | Claims' p99, ms | |
|---|--:|---|
| Mirrors on the load's machines, at half the lookups | collapse | The load's machines were full |
| 39 mirrors of 4 cores | collapse after 5 s | The mirrors beside liars were full, and then every reader asked several |
| Most of them with 8 cores; a reader's credit no longer grows with its backlog; at most 192 names in a question | 3,129 | Far mirrors stalled 5 s after the bell, and one operator sent 114 MB/s, we think of the ledger |
| Mirrors fetch the ledger in their own city, and a quiet one gathers its asks for 25 ms | **1,359** | Nothing was refused |
| The same, without relays | collapse at once | 58,000 packets a second came in, and 56,000 went out |

A reader's credit for asking twice had been four times its pending lookups, which is largest just when it must not be used. And a *quiet* mirror cost the operators most, since it put a question for each ask or two:
with only 10,000 lookups a second an operator took in 18,000 packets, and now takes 9,000.

## The tail without a fault

**One of four equal seats took twice its share**, because every newcomer went to whichever finished its handshake first. [An earlier try](third-core.md#on-real-machines) had blurred the ranking, which newcomers never use. Each dial now starts up to 6 ms late as well.

**Beside liars the tail was a timer.** A twelfth of all claims come from a newcomer whose nearest seat lies, and each waited 250 ms for its second. An honest seat's bundle reaches that second seat much sooner, so a newcomer now waits 80 ms and a round trip.
By adding up the delays between the nine honest cities we get about 900 ms for the median claim with no loss at all, and we measure 850. So a p99 of one second would take fewer steps, or no loss.

| Tried, and dropped | |
|---|---|
| Votes on two connections, now that the client's third race is gone | No city gained, and a claim took 18.4 kB in place of 15.8 |
| Letting writes keep their room through the end of an epoch | Built, but not run: a mob's hollow envelopes would have kept theirs too, and shut everyone out for 16 s |
| Timing the leader by how fast peers answer pulses | Not built: liars can answer pulses and withhold votes |

## What is still wrong

**The crowd collapsed in one run of five, and did not recover in the 55 s that were left.** The code was that of the two best runs. Claims were late from the first second, at 1.2 to 1.7 s. Operator 8, which is honest, fell behind from the fifth: in the end it had taken 783,000 writes
as due, where most had 970,000. We do not know why it was slow; its host took no more of its cores than in other runs. With four liars that was enough to depose the leader. From then on operators took in a fifth more packets than in a good run, each bundled 10,000 to 46,000 backups where most
had bundled about 1,000, and eight more leaders fell. So the cures above raised the threshold and did not remove it: beside four liars, a stall still leaves more work behind than the links have room for.

**The siege is far from its aim.** We ran [its moves](third-liars.md#what-each-move-achieves) apart, in short runs:

| The liars and the mob | Claims' p99, s |
|---|--:|
| `land`: hollow envelopes at every desk | 1.3 |
| The moves of `exhaust` | 1.8 |
| `dally`, `shun`, `lure` and `churn` | 3.7 to 5.2 |
| `land`, `starve` and `lure` | 6 to 8, with 1 to 4% refused |
| All, for 60 s | 18 to 27, with 13 to 26% refused |

Doubling the patience at once when a view is slow to begin, and keeping it through an epoch, took the changes of view from 17 to 8. That did little for claims, and **we took the second half back**:
[a fault check](fault-check-of-the-road.md) showed that four deaf leaders could inherit a patience of 38 s, and stop claims for over a minute. So the siege may now change leaders more often than in those runs.
The older fault beneath it remains: within an epoch, changes of view add up even if there were decisions between them. Counting only the views that decide nothing would cure that, but a liar could then reset the count by deciding one block.

Two causes of the siege's delay remain.

1. **The mob fills one operator's link.** It aims at operator 12, which takes in 60,000 to 79,000 packets a second where the others take 41,000. With four liars silent every quorum waits for it, so the other desks stop and go.
   An operator that has relays should cost a stranger almost no packets, and today it still accepts their connections.
2. **The end of an epoch is dear.** Each seat attaches its waiting writes again, and refuses about 20,000 of them for want of room.

**After a pause of five operators**, the backlog of five seconds takes about twelve to clear, since the registry completes only a third more than it is offered.

All three come back to the margin. We would widen it before adding any rule: first with [slimmer bundles and proposals](third-core.md#what-we-would-try-next), and then by keeping strangers off an operator's link.
