# Clients in a process of their own

**The problem.** Go's scheduler and collector know no priorities, so an operator's clients delay its votes: see [what slows a vote](votes-under-load.md). Relays cure much of that, but a seat may have none, and a mob can call the operator's own port.

**The design.** The operator accepts every call, looks at its first bytes, and passes the socket to its [porter](../internal/server/porter/porter.go), which runs 10 nicer. That shakes hands, holds each source to its budgets, and queues the replies.
Writes go through package relay. All other requests are enclosed for the operator, which answers them with no goroutine for an idle client. So lookups are still answered in the operator.

- **Peers never depend on it.** Callers from a peer's address stay with the operator, and so do up to 512 others who announce a key. Beyond those, the porter hears the key first, and the operator takes that address's next call.
- **It starts at the first call from another machine**, so `ark dev` and the tests have none. Without one, the operator serves clients as before.

## Measurements

These are four seats on a quiet AMD EPYC of 32 cores, in turn, with `four-seats/flood.json --lanes 2.67`. Each cell has three runs of the phase of the attack. Times are p99 in ms, and a vote's are the worst honest operator's. A calm vote takes 10 to 12.

| Cores each, and load | Way | Votes | Updates | Lookups | Claims | Claims' p50 | Peak, GB |
|---|---|---|---|---|---|---|---|
| 4, at 0.3, a quarter newcomers | One process | 429, 133, 34 | 1,942, 1,720, 893 | 1,696, 901, 692 | 3,637, 2,228, 1,401 | 1,262, 1,253, 844 | 1.5 |
| | Porter | 98, 63, 67 | 774, 746, 754 | 557, 590, 565 | 2,818, 2,441, 2,441 | 1,622, 1,761, 1,368 | 2.0 to 2.2 |
| 3, at 0.1 | One process | 76, 78, 42 | 717, 782, 672 | 449, 424, 401 | 2,605, 2,507, 1,753 | 1,090, 1,040, 815 | 1.4 to 1.5 |
| | Porter | 56, 45, 55 | 713, 705, 569 | 410, 387, 334 | 2,425, 2,359, 1,122 | 1,163, 877, 860 | 1.7 to 1.8 |
| 6, at 0.4, an earlier build | One process | 145, 59, 49 | 823, 549, 508 | 379, 381, 363 | 1,270, 1,004, 963 | 803, 668, 688 | 2.9 |
| | Porter | 92, 47, 63 | 545, 524, 541 | 401, 379, 352 | 1,008, 946, 987 | 717, 660, 696 | 3.0 to 3.2 |

**The porter wins narrowly.** It takes away the bad runs, and halves the tail of updates among many newcomers. It gains nothing over a good run, or where cores are to spare. It costs up to 0.7 of a core and 0.7 GB, and where cores are short that delays the median claim.

## What else was tried

**A whole mirror as the second process**, with a ledger of its own, on the operator's six cores and 10 or 19 nicer. Votes took 36 and 39 ms, against 40 with the mirror on other cores, and 67 to 93 in one process. A third run took 104 while the host withheld processor time.
That is better than the porter, for two reasons. Lookups run at the low priority too, and a mirror hangs up on the mob's watches, which the lab's mob then did not take to the operator.
It was not chosen, since it doubles the ledger's disk and memory, and independent mirrors' questions and watches would still need a way in. A seat that wants it can run [a relay](../docs/operating.md#mirrors-for-your-seat) under `nice`. [The patch](../experiments/slow-votes/slow-votes.patch) has it as `XFRONT`.

The first porter let enclosed requests past the rule by which strangers give way to votes and checks. The last two rows of the table are of that build.

## What a mob can still do to the operator's own process

- Each call costs it an accept and the passing of a socket, up to `handshakes_per_core`. A caller that says nothing holds a place there for 5 s.
- It can hold 512 connections by announcing keys, and as many as any address may from a liar's own address.
- Its lookups, questions and watches are answered there, within their budgets.
