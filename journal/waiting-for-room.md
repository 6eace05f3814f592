# How a client waits for room

**The line is not in the registry.** It gained only in simulation, so it is kept as [a patch](../experiments/set-aside/README.md). In one later run each on new machines, `bad-leader.json` took 27 and 28 s with it, and up to 1.5% of claims had no outcome; 691265f4 took 17 and 16 s, and all had one. Four leaders fell in the first run and none in the second, so that proves no cause.

## The problem

On separate machines, [claims beside determined liars](beside-determined-liars.md#the-tail-of-clients-that-stay) had a p99 of 11 to 23 s through `Claim`, though new clients' claims took 4.5 to 6.9 s. So the tail was the doing of clients that stay.

A trace of each slow write showed two causes. A refused write backed off for up to 2.4 s, and each place that a seat freed meanwhile went to the client's newest write. And a distant seat rested for 20 round trips after one refusal, so it had room that nobody used.

## The cure

A client keeps its refused writes in a line, and the oldest goes as soon as any seat is open. A seat rests for the time that it names, and is then tried with one write, and with twice as many in each round trip. That bounds what is sent in vain, which the long rest and the back-off were for. A client that has never been served keeps only the back-off.

These runs were on the simulated clock, one each, with the short workloads of [experiments/admission](../experiments/admission/README.md):

    go test ./internal/lab/bench -run SimulatedClock -v -workload ../../../experiments/admission/short-bad-leader.json -scale 0.04 -lanes 0.026

| Uncontested claims: median and p99, s | Before | With the line |
|---|---|---|
| `short-siege.json` at 0.02 | 6.9, 27.1 | 7.7, 16.3 |
| The same at 0.04, with a mob of 8 addresses | 1.7, 7.2 | 1.7, 6.5 |
| `short-bad-leader.json` with lanes of 0.031, last phase | 1.6, 3.6 | 1.4, 3.2 |
| The same with lanes of 0.026, first phase of the attack | 2.2, 25.6, and 29 had no outcome | 2.3, 10.4 |
| Its last phase | 2.7, 18.5 | 7.3, 14.9, with one more end of an epoch |
| Refusals a second there | 3,024 | 1,041 |
| `overload.json --submit` at 0.03: p99 in the overload, and after it | 3.6, 2.5 | 3.3, 2.3 |
| `blip.json --submit`: the same | 6.6, 1.05 | 7.2, 0.81 |

**In a lasting overload the median rises**, since all claims then share the wait that a few used to have. With lanes of 0.026 the honest seats' share of the road is a tenth less than the load.
The line and the shorter rest were not measured apart. [The earlier tries](beside-determined-liars.md#the-tail-of-clients-that-stay) suggest that each gives about half.

In the overload, callers of `Submit` tried again half as often again, because they were told the time to a seat's next round. They are now told 250 ms at least.

An independent attack, by a model, broke the first version. Four near liars who served a client's other writes could pass one write among themselves for 1.4 s. A seat now has a second turn only once five have had one, and that write takes 0.25 s. The table was made before this change.

## A wrong guess

`short-siege.json` was taken for a small copy of the siege, and is not one. It scales the clients to 13 and leaves the mob its 64 addresses, so each client's fair share is far less than on separate machines.

## What failed

| | Gain | Why it was not kept |
|---|---|---|
| `draining-gauge.patch`. A seat that has stopped for a queue hears no more receipts, so it believes in the queue until its window is empty. The patch lets the reading drain. | 2 to 4% more claims on a full road, and no better p99 | A full link's queue grew to 245 ms, and `TestRushAfterAPause` failed too |
| `hedge-in-pairs.patch`. A new client's third seat is a liar two times in eleven, if its first two were. | New clients' p99 fell from 4.2 to 3.4 s in one phase, and from 3.3 to 3.2 in the other | The p99 of all claims did not move, and a third more were bundled twice |

## The floor

Four liars can be the two nearest seats of a third of the clients. Such a newcomer waits 1.35 s, dials a distant seat in 0.5 s, and then needs the 1.3 s that any claim takes. So the p99 cannot fall below about 3.1 s unless every new client hands its claim to four or five seats at once. That many handshakes [have toppled the registry before](the-collapse.md).
In the siege, thieves hold a third of the clients' claims for 2 s on the way to each honest seat, which puts the floor at 3.5 s for a claim that is never refused.

## On separate machines

The question, written before they were started: **with real processors and the full rate, how much of the tail of `bad-leader.json` and `siege.json` does the line remove, and do the two patches or an earlier third seat help there?** One machine offers a twentieth of that rate. It takes the same 13 operators, 39 relays and 39 machines for the load as before. They also run `long-siege.json`, `opening.json` and `claims.json` on this code.

**The question was not answered.** Three runs were read, all with a patch for tracing, and all far worse than [the earlier ones](beside-determined-liars.md#the-whole-workloads). In each the host withheld 3.4 to 4.0 of one honest operator's 8 cores. In the earlier runs it withheld about 3.

| Workload | Result |
|---|---|
| `bad-leader.json` | The log nearly stood still from the 15th second to the 90th, through 20 views. The load had not finished when its files were collected, so there is no report, and no check of its answers |
| `siege.json`, 33 parts of 39 | 41% of the uncontested claims of the attack had no outcome, and the others' median was 17 s. There were 15 views. Updates took 7.7 s, and 3% were refused |
| `bad-leader.json` with both patches, a third seat after 0.9 s, and a line for new clients too, 34 parts of 39 | 19% and then 21% had no outcome, with medians of 4.8 and 12.6 s. No leader fell |

The two reports had no violation. Their load sent 3% and 10% of its requests late.

The starved operator is the likely cause, since beside four silent liars every vote of its is needed. **But a regression is not ruled out.** A seat refused up to 17,000 writes a second, where the earlier runs' highest that we looked at was 11,000, and the shorter rest may add to that.
That machine was replaced, and the builds with and without the line were started in turn. The machines were closed before those results, or those of `opening.json`, were fetched. `long-siege.json` and `claims.json` were not run. The next step is that comparison: 691265f4 against b7057daf, on the same machines.
