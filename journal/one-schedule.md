# One schedule of hedges, and a fair queue

[A later schedule](five-at-once.md) has replaced the times on this page, and the loser's lookup.

## The problem

Beside four determined liars, most of a slow claim's time passed in the client. A seat that had once bundled for a client had each write to itself for 2 s, and each further seat for 1.25 s. [Suspicion, witnesses and a track record](hedged-writes.md) were meant to move the client away from liars, and [under attack they moved it back](beside-determined-liars.md).
At a full desk, a source that waited as it was told to lost its room to a mob that did not.

A rush also seemed to take 2 s at its start with no liar. It did not: those were the claims of the phase's last second, which met the attack. Every second before that had a p99 of 0.6 s.

## What each change gains

These are single runs on the simulated clock, at a scale of 0.04, with 18 s of attack, 5% newcomers and four ends of epochs. They had 260 clients, but for the first row, which had the workloads' own numbers. Each cell is the uncontested claims' p99 in the two phases of the attack, in seconds. The siege leaves out the thieves' cities.

| Each row adds to the last | `bad-leader` | `siege` | `siege` with 160 addresses |
|---|---|---|---|
| As it was | 4.4, 4.5 | 5.7, 4.8 | not run |
| One schedule, credit, notices, and the seats' new wait for a peer's bundle | 2.3, 2.3 | 2.7, 2.4 | 12.3, 9.3 |
| The fair queue | not run | 2.6, 2.6 | 4.8, 6.4 |
| [Whole envelopes on demand](whole-envelopes.md) | 2.2, 1.9 | 2.9, 4.1 with two changes of view; 2.9, 2.9 with one | not run |

Honest seats bundled each claim 1.01 to 1.11 times in these runs, and 1.06 times in `blip`, where receipts stop for 5 s. A claim went to about five seats and brought 1.8 to 2.1 certificates.
Updates still took 1.3 to 2.0 s, in the seconds around the ends of epochs.

On real processes and 32 quiet cores, each build ran once. `four-seats` has the full rate, and its load was late for 2 to 10% of the requests. Each cell is the worst class of claims in the phases of the attack. The worst class is the losers, whose lookup the uncontested claims do not need: in the siege those took 2.4 s, and 1.0 and 1.5 s in the next two rows.

| Workload | Before, s | After, s |
|---|---|---|
| `four-seats/bad-leader.json` | 3.3, 3.2; updates 2.2, 2.7 | 2.4, 1.4; updates 1.5, 0.74 |
| `bad-leader.json` at a scale of 0.05 | 4.1, 3.1; updates 2.6, 1.8 | 2.6, 2.4; updates 1.9, 1.3 |
| `four-seats/siege.json` | 4.2 | **7.5**, with 4% of some class refused and twice as many lookups shed. The uncontested claims of its last ten seconds took 1.1 to 1.6, against 1.6 to 2.2 |
| `siege.json` at a scale of 0.05, outside the thieves' cities | 7.4; updates 1.5 | 2.8; updates 1.3 |
| `claims.json` at that scale: the worst of any phase | 1.23 | 1.16 |
| `leader.json` at that scale; both builds had [the new rules for leaders](signed-blocks.md) | 1.69 | 1.69 |
| `four-seats/siege.json` again, with the third seat's final times and a quicker fold in both builds | 7.3; updates 2.8 | 3.8; updates 2.0 |
| `four-seats/flood.json`, with those builds | 1.9; updates 1.7 | 1.7; updates 0.96 |
| `four-seats/bad-leader.json`, with the later build | not run | 2.8, 1.6; updates 1.6, 0.75 |

## Choices

| Question | Tried | Chosen |
|---|---|---|
| Which seat is second? | The second nearest gave 0.88 s beside careless liars and 2.6 s beside determined neighbours. A random one gave 1.10 and 2.3 | The second nearest, and a random one for a minute after any write was slow |
| When is the third asked? | 350 ms after the second gave 1.87 s, and 600 ms gave 1.94. With 600 ms, claims beside careless liars on a narrow link went to 3.6 seats, and with the chosen times to 2.1 | 700 ms for a newcomer or a wary client. Otherwise at 1.25 s |
| Does a newcomer connect to five seats at once? | 1.93 s against 1.94, with 5% newcomers | Two, since handshakes are what a crowd costs most |
| How long does a seat wait for a peer's bundle? | An earlier draft waited a fixed 300 ms. At the full rate receipts took longer than that, and 26 to 94% of what seats bundled were backups | Until a bundle that the seat itself sent later has nine receipts |
| How does the queue tell a newcomer from a slow mob? | In plain fair queueing an address with nothing queued is as good as new | A source may fall 128 claims behind the busy ones, so whoever has been served lately goes after a newcomer |

A client with thousands of writes under way stretches its schedule, because its own link may be the cause of their lateness. That rule has a test, and was not measured on a narrow uplink.

## What it costs

A client that stays sent a write 1.1 times in a calm registry, and now sends it twice. Beside determined liars or in a stall it sends five. The others answer with about 40 bytes, except during draws.

| Workload, on the simulated clock | Before | After |
|---|---|---|
| `claims`, beside careless liars: the worst class in each rush | 1.44, 1.13, 1.19 | 1.30, 0.86, 1.10 |
| `overload`: twice the load; five times; back | 0.59; 12.8; 10.0 | 0.60; 11.7; 10.9 |
| `blip`: the pause; afterwards | 9.3; 3.0 | 7.7; 3.1 |
| `opening` | 9.8 | 9.8 |
| `heist`, with nothing stolen | 2.07, 1.02 | 1.58, 0.98 |
| `halt`, where four leaders fall | 4.9, 4.1 | 4.7, 1.8 |
| `readers`, with links of 6 MB/s | 0.97; 12% of lookups refused | 1.18; **40%** |

**That last row is a loss.** We first blamed the copies, but fewer of them changed nothing. Most of it comes from `Connect`, which now reaches all 13 seats. Why that sheds more lookups has not been traced.
[With five connections, and the rest only for a wary client](../experiments/admission/five-connections.patch), 20% were refused. But `bad-leader` then took 3.2 s in its first phase and 2.0 s in its last, against a gang that had meanwhile got stronger, so it was not taken.

## Fixed lanes

[Lanes with no windows and no shared road](../experiments/admission/fixed-lanes.patch) were tried on top of all this, on four seats at the full rate. Each cell is the worst class of claims under attack, in one run.

| | `siege` | `flood` | `bad-leader` |
|---|--:|--:|--:|
| Windows, `--lanes 2.67` | 3.8 | 1.7 | 2.8, 1.6 |
| Windows, `--lanes 2.27` | 6.2 | not run | not run |
| Fixed lanes, `--lanes 2.27` | 2.9 | 1.7 | 2.2, 1.4 |

**They are quicker while every operator can carry all the lanes, and they collapse when one cannot.** In the simulator, with one needed operator on half of its link, they kept a queue of 2.4 s where 160 ms is allowed, saved 2,380 claims a second where 5,000 are demanded, and cost four changes of view. So the windows stay. The gap shows that they narrow too readily under a siege.

## Not done

- **A loser still makes a lookup**, which adds 0.2 to 0.3 s. A certificate does not show that its winner still held the name during the call. To begin the lookup when the seat has opened the claim would not help the slowest losers, whose winner has its certificate by then. What could: a lookup that names nothing, made as the claim leaves, whose statements give each operator's height. A winner from a higher block has won during the call. That changes the statements in all four verifiers.
- **A mob with more addresses than there are busy clients** gets its share for each. See [security.md](../docs/security.md#overload-and-floods).
