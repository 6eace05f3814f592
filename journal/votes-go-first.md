# Votes go first

## The problem

Readers alone could stop writes. In [readers.json](../workloads/readers.json) on links that the lookups overfill, claims took 13 s, a tenth failed, and good leaders were deposed, since votes waited behind answers.
`reply_bytes` bounded what strangers draw, but its default followed the rules and not the link. It was too high for a narrow link, and refused 28% of the lookups on a wide one.

## What was chosen

The operator measures its own link, and gives strangers what is left. It pings each peer 30 times a second while strangers draw much, takes the quickest reply of 200 ms less the quickest of the last half minute, and steers the
**fifth least** of those twelve delays to 5 ms. A queue on its own link shows in all twelve. Four liars can make theirs anything, and honest ones still lie on both sides of the fifth.
Lookups beyond the allowance are refused. Pages and other replies are held back. Outcomes keep an allowance of their own, since to hold them back only makes owners send again.

These are single runs on a simulated clock, of a shortened `readers.json` at a scale of 0.04: 12,000 lookups and 480 claims a second for 10 s, beside its four liars, with `-submit`. Times are p99, in seconds.

| Link, MB/s | Code | Claims | Failed | Views | Lookups refused | Refusals after 1 s |
|---|---|--:|--:|--:|--:|--:|
| 6 | Before | 5.73 | 7.8% | 2 | 4.9% | 34% |
| 6 | Steering | **1.10** | 0 | 0 | 2.8% | 14% |
| 4.5 | Before | 12.26 | 29.5% | 2 | 22% | 48% |
| 4.5 | Steering | 3.08 | 0.1% | 0 | 45% | 36% |
| 4.5 | And the client's rule below | 5.01 | 2.6% | 2 | 43% | **3.5%** |

Before the readers came, claims took 1.05 s at 6 MB/s, and 1.75 to 1.97 at 4.5, where writes alone nearly fill the leader's link. So at 4.5 there is nothing to spare, and the two runs with steering differ by whether a leader fell.

The final code, with the windows of [admission](admission.md) and newcomers who seal at once, ran three times at 6 MB/s, beside three runs of the old:

| | Claims' p99 | Failed | Views | Lookups refused | Refusals after 1 s |
|---|--:|--:|--:|--:|--:|
| Before | 6.88, 6.03, 6.23 | 9.0, 8.1, 5.6% | 2 each | 4.5, 5.0, 5.6% | 35, 30, 36% |
| After | **1.01, 0.91, 0.84** | 0 | 0 | 1.9, 1.9, 0% | 10, 18%, none refused |

One run of the whole workload on real processes, at a scale of 0.03 with `--link 6`, gave claims 1.17 s with none failed. It refused 3.9% of lookups, and 15% of the refusals took over a second.
**So refusals are still not all prompt.** By reading, the slow ones are those of a reader that has fewer than five refusals, because liars among its servers stay silent.

## What was tried

| | |
|---|---|
| TCP's smoothed round trip | It took a busy processor for a queue, and 93 to 99% of lookups were refused |
| An aim of 10 ms | Claims' p99 was 9.4 s at 7 MB/s, against 1.7 at 5 ms, on real processes |
| The kernel's shortest round trip as the base | It works on Linux alone, and not on a simulated clock, so no test could see the rule. The quickest ping does as well |
| Pings on the channel of copies | A copy would be ahead of them. They have a connection of their own |
| A floor of 1/32 of the first allowance | On a machine that was short of processor the pings were late, and 17 and 61% of a few lookups were refused in two runs of six. Claims that needed those took 8 to 12 s. The floor is 1/8 |
| Forgetting the allowance as soon as readers rest | By reading, a mob could rest for a second and fill the link again. It fades by 2% in each step |

**Refusals were slow**, because a reader needs the word of five operators, and each of those is left alone for a while after it has refused. So one name went round for seconds before five had refused that very name.
A lookup that one operator has turned away is refused after 0.9 s, if five have been overloaded since it began. One of five is honest, as before.

## An operator that has relays

We meant it to serve no strangers at all. That would end independent mirrors, whose questions only operators can answer, and `ark status`. It would also shut a seat whose roster lists relays that do not run yet, which the guide recommends.
So the rule holds only **while a relay is connected**, and only for writes and lookups. All strangers together then get 200 a second. The rest are told that the seat is full, and their calls are closed for a second before any handshake.
In `TestAnOperatorLeavesACrowdToItsRelays` a crowd that asks for 20,000 names a second draws under 50 messages a second, against over 500 with no relay.

A smaller budget of handshakes would have saved more packets. But a peer that dials from a new address is a stranger until its handshake is done, and a mob could then have kept it out.

## What is not covered

- A router that queues each flow apart lets the pings through, as it does the votes, while bundles share the link with readers.
- Nothing that an operator does can keep a flood of packets off its link. That takes a firewall that lets only peers and relays through.
- A route that grows longer to eight peers at once passes for a queue for up to a minute. Readers then have 1/8 of their first allowance.
