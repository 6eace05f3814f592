# The siege, one move at a time

## The problem

After the redesign, `siege.json` took updates to 12 s at p99, and left a tenth of the claims without an outcome ([lanes](lanes.md#where-it-stands)). We had guessed at the queue of repairs. That was one cause of nine, and
not a large one.

## The machines

Thirteen operators on 4 virtual cores each, and thirteen machines of 2 cores for the load, in 8 sites with the round trips of `wan.json` averaged between them. BBR, 0.1% loss, and packets of 60 kB, which flatter TCP.
The traffic goes through a tunnel that runs on those same cores, and an operator never got more than about 2.7 of them. Every client and each of the mob's 64 addresses met the default limits (`--stated-addresses`).
The workloads ran at a quarter, with 100,000 names and 15 s of attack, which is not scaled. So the attack's first seconds weigh four times as much in a p99 as they would in the workload's 60. All are single runs.

## Which moves hurt

At 764b7f5, p99 in ms:

| | Lone claim | Contested | Update | Lookup |
|---|--:|--:|--:|--:|
| Four silent seats, the control | 1,360 | 1,737 | 696 | 279 |
| `delay` and `freeze` | 1,466 | 6,226 | 819 | 602 |
| `exhaust:land`: a mob of valid claims at every seat | 21,234 | 18,743 | 2,638 | 586 |
| The rest of `exhaust`, all aimed at one operator | 23,462 | 22,807 | 20,709 | 561 |

The protocol's own attacks were already beaten. What won was plain load, in two forms.

## A mob of valid claims

| Cause | How it showed | Cure |
|---|---|---|
| Backups and repairs were put off while the seat was congested, which a mob makes for ever | claims whose first seat lied ended when the attack did | Put off in proportion to lateness |
| A claim without a notice was answered at once and checked 1.3 s later, so the window steered blind | 30,000 slots waiting to ripen | It is refused if its notice would be |
| Claims that had just ripened counted as lonely | honest lanes shut, with no liar sending anything | Count from ripeness |
| Votes and updates queued behind claims | updates as slow as claims | [The intake](../internal/core/slots/intake.go): claims wait in a queue for each seat, and all else passes them |
| The window doubled each second, and was cut when answers were late | answers swung between 150 and 1,100 ms | It follows what the peers get through, for as long as it is filled |

With those, `land` alone gave 4,129, 3,588, 1,450 and 371 ms.

## One operator ground down

With four liars silent a quorum needs every honest operator, so it is enough to exhaust one.

| Cause | Cure |
|---|---|
| One queue for all events, in order of arrival, however dear each was | [The agenda](../internal/server/operator/agenda.go): whoever has had least of the loop's time goes next |
| A liar could leave it with 40,000 private claims before its lane was shut | A lane waits while too many of its slots lack five voters |
| Handshakes took 6.6 s of CPU in the first seconds, and its own mirror more than a core | [Both are bounded](cost-of-a-crowd.md) |
| Its mirror listed the liars' false exceptions again at every event: 1.1 GB of garbage | Once for each statement |

Without `squat` and `ask`, those moves then gave 1,401, 1,720, 745 and 285 ms, which is the control's figures.

**Wrong guesses.**

- That the priority of votes over claims would be enough. Opening a slot is a quarter of its cost and the rest comes 200 ms later, so by the time the loop is full, too many are open. The window has to be right as well.
- That the intake should stop whenever five peers have something waiting. Four liars always have, so it crawled at 2,560 records a second. Now they must have been waiting for 15 ms.
- That the target's stall in the attack's first seconds came of first touching memory, since it grew by 600 MB in them. With 1 GiB touched beforehand it stalled just the same.

## Overload by an honest crowd

`overload.json` at 0.55, with 40% of its lookups, offers 11,000, 22,000 and 55,000 claims a second. These machines hold 22,000. At 55,000:

| | Decided each second, at one operator | Afterwards |
|---|---|---|
| Notices refused only while claims have waited 400 ms | falls to 4,000 | 12,000 still queued 8 s later |
| **Notices [throttled](../internal/core/lanes/throttle.go) to the claims that get through** | 13,000 to 23,000 | still swinging 6 s later |

An on-off gate cannot work, since a claim comes 650 ms after its notice: each time it opens, seconds of work get in. The throttle made the siege worse at first, with 19% of claims refused, because a mob that skips notices kept
the queue long and so shut the throttle on everyone else. A junior claim now takes six of its source's turns.
