# The end of a window: why updates and lookups waited

**These cures are not in the registry.** They are kept as [a patch](../experiments/set-aside/README.md), which also has the workload.

## The problem

Updates and lookups should keep their p99 during [draws](opening.md). On separate machines that of updates rose from 0.37 to 0.95 s, and on one machine from 0.36 to 1.8 s.

## Where the time went

A temporary patch logged seven moments of each update: sent, at the desk, bundled, certified, queued for the client, received and done.

**Most of the 1.8 s did not come from the rules.** On one machine 13 operators open a window together, and starve the process that forwards the packets. In a run on six cores the updates' p99 was 2.5 s, and that of the forwarder's own lateness 1.75 s.
On the simulated clock, the same code at the earlier 5,000 claims a second from 39 clients, with links of 1 Gbit/s, went only from 0.32 to 0.35 s. That clock has neither processors nor TCP's windows, so it does not say which of those two cost more.

But a quarter of the load on whole links hides the real fault. So `checks/draws-link.json` has a twentieth of the claims and clients of `opening.json`, and is run with a twentieth of the lanes and links:

    go test ./internal/lab/bench -run SimulatedClock -v -workload $PWD/workloads/checks/draws-link.json -scale 1 -lanes 0.05 -link 6.25

That gave 0.32 and 0.82 s, much as separate machines had. The slowest 2% of updates all met a window's end:

| Mean, in ms | To the desk | From bundled to certified | From the desk to the client |
|---|--:|--:|--:|
| all updates | 8 | 262 | 21 |
| the slowest 2% | 107 | 423 | 394 |

There were three causes.

1. **The shares.** At the full rate each operator sends 3.2 MB to each of 12 peers, which is 0.3 s of its link. Votes, questions and clients' requests waited behind that.
2. **A seat's own outcomes left at once**, and the others in lumps of 512. They used up what strangers may draw, and an update's outcome waited behind those on its own connection.
3. **The checkpoint overtook the tickets.** A turn answers 512, a window ends with a checkpoint, and the fold forgets its certificates when that lands. A quarter of all outcomes went out as proofs from the ledger, of over 2 kB each where an abridged certificate has 0.6. Those state no lot either. With the cure it is 1%.

## Each cure

These are p99s in ms during the rush, on the simulated clock, with one figure for each run. Before the rush updates had 313 to 322, and lookups 254 to 256.

| | Updates | Lookups |
|---|---|---|
| None | 823, 1,475, 815 | 557, 545, 549 |
| Only: tickets keep their certificates | 729 | 549 |
| Only: all outcomes are paced, at 4 times the lane's rate | 590 | 492 |
| Only: shares go to one peer after another, as fast as a full lane | **2,408** | 696 |
| All three | 385 | 272 |
| All three, with a seat's own outcomes at 12 times | 449 | 317 |
| All three, with those at 8 times, and shares half as fast | 354 | 270 |
| All three, with shares half as fast | 369, 350 | 268, 270 |
| **The same, with tickets in the queue (chosen)** | **340, 350, 340** | **268, 272, 268** |

The staggered shares alone did harm: 61% of the outcomes were then proofs from the ledger. A speed of 8 was as good as 4, but for the slowest update (576 ms against 447 and 497), and one speed is simpler than two.

The claims' p99 was 10.5 to 10.6 s without the cures, and 10.4 to 10.5 with them. Their median rose from 6.3 to 6.5 s, and the slowest took 11.7 s either way, in windows of about 9.7 s.

Real processes on six cores, with `--network packets --loss 0.1 --lanes 0.03` and 400 claims a second from 13 clients, had 340 to 354 ms for updates before the rush, and 264 to 285 for lookups. The cores were short there too:

| | Updates | Lookups | The forwarder's lateness |
|---|---|---|---|
| None | 733, 635, 635 | 428, 395, 459 | 168, 167, 182 |
| Chosen | 406, 469, 406 | 303, 340, 320 | 38, 90, 53 |

## What failed

The first draft queued finished outcomes, as had been done for the echoes. Seed 304 of the simulator then had a seat send a certificate whose signer had retired while it waited. So the queue holds tickets, and each outcome is made as it leaves.

Two cures were weighed and not built. A client could tell its other four seats that it has its outcome, which takes a new message. And a connection could have two queues, but outcomes must be abridged in the order in which they are sent, and that would not have spared the link.

## What is left

**Beside liars on a narrow link the p99 is not kept, and the slowest claims are later.** With seats 4 to 7 given `withhold` in the same workload, one run each:

| p99, in s | Updates before the rush | Updates | Lookups | Claims | Outcomes proved from the ledger |
|---|--:|--:|--:|--:|--:|
| None | 1.1 | 3.4 | 0.95 | 19.9 | 63,000 |
| Chosen | 1.2 | 2.7 | 0.63 | 22.3 | 31,000 |

The first window there held 19 s of claims, since this workload does not scale the allowances down. Five honest seats still answered from the ledger. By reading, they had the checkpoint's certificate before nine endorsements of the winners. The pace counts outcomes and not their bytes, so those larger proofs queue as before.
To wait for the endorsements would take a timer, and was not tried.

On whole links, with real processes, the races were as before. Beside following and leading liars the claims' p99 was 13.2 and 15.5 s, and the gang won 676 of 1,158 races (737 ± 16 would be fair) and 739 of 1,191 (758 ± 17). In `checks/draws-faults.json` all 21,060 claims had their outcomes. None of the three runs had a violation.
