# The redesign, checked from the outside

Someone who wrote none of the code listed what the design, the README and the [threat model](../docs/security.md) promise, recorded what clients sent and got back while
operators failed under load, and checked the records. **No promise of safety broke.** Two things fall short of "a fault costs only time": beside four thieves, a fifth fault
costs claimants their names; and five faults at once can leave the registry stopped. Both are outside what is promised, and both are [below](#what-falls-short).

## Three judges

`arklab` judged its own runs, and `arkcheck` every history that has proofs. The third is a Python script of 130 lines, written for this check from [protocol.md](../docs/protocol.md) alone, and not kept.
It verifies each certificate (nine seats, signatures, paths through runs and bundles, incarnations, changes of roster), each owner's signature and link, one record for each slot,
that the last listing holds every version that was shown, that nothing refused was saved, and that no lookup is older than what had ended before it. It does not verify a lookup's proof.

| Control | Result |
|---|---|
| Five liars across a partition | all three report two records for one slot |
| One bit of a certificate flipped; a name erased from the last listing; a record altered | the script reports each |
| `arklab check --genesis` against operators that were started afresh | 40,918 violations |
| A file written with no fsync, 2 s before the first cut of all power in a run | its contents were gone on all 13 machines, each time |

## The runs

On 16 cores of a shared machine, often several at once. Their times say little. All but `arkcheck`'s had world-wide delays, and those with packets lost 0.1%.

| Run | Commit | Result |
|---|---|---|
| `arkcheck`, three seeds at each commit from 101 up, with 2 to 4 liars: kills, pauses, partitions, wipes, rollbacks | fddec01, 07b85b9, 85d5e6e, 9ffa525 | no violation |
| `faults.json` at 0.2, packets | fddec01, 85d5e6e | no violation |
| `blip.json` at 0.03, packets | fddec01 | no violation |
| *Split*: 4 equivocators on both sides of two partitions, all killed twice, 5 paused; packets | fddec01, ab63ff2 | no violation, but 5,478 and 1,713 operations had no outcome in 30 s |
| *Roster*: two changes of key amid kills, a partition and a rollback; 2 shards, 3 standalone mirrors, 3 liars | fddec01 | **failed**: [it stalled](#what-falls-short). No wrong answer |
| The same with 2 liars; and with 3 liars and no rollback | ab63ff2; ab63ff2, 85d5e6e | no violation |
| The same with 3 liars and the rollback, but only the second change; run by [the reviewer](changed-tests.md#the-roster-schedule) | 9ffa525 | no violation |
| *Thieves*: 4 liars with `delay`, `freeze`, `rig` and `steal`, while honest operators are killed, paused and cut off | fddec01 | no violation of safety; [claims stolen](#what-falls-short) |
| 3 such liars, and one honest operator at a time killed, paused, cut off or wiped | 07b85b9 | no violation |

On 26 virtual machines, with world-wide delays and 0.1% loss, the power was cut under load: of 3 operators; of all 13, after which only 9 returned; and of all 13 again. Once the load
had ended all were cut once more, and `arklab check --genesis` looked every name up again. No operator came back believing that it had lost its memory.

| Load | Commit | Certified outcomes | Violations |
|---|---|--:|--:|
| No liars, and only `arkcheck`'s clients: the other load was refused its flags, and never began | 07b85b9 | 11,832 | 0 |
| 4 liars; 3,300 writes and 13,000 lookups a second, and `arkcheck`'s clients | 07b85b9 | 311,628 | 0 |
| The same | 85d5e6e | 307,994 | 0 |

There only `arkcheck`'s share has proofs. For the rest, the third judge compared digests across all the machines, and freshness within each.

## Promise by promise

The counts are `arkcheck`'s comparisons in seeds 101 to 109. The other runs add to them.

| Promise | How it was checked | Result |
|---|---|---|
| **Saved** | 62,757 certificates verified; 208,365 records found again at the end; the power cuts | held |
| **One owner** | 208,365 records compared by slot; 23,197 owners' signatures; 13,673 names linearizable | held |
| **Fresh**, and "no such name" | 131,550 lookups against all that had ended before them | held |
| **Honest about availability** | 11,880 requests during outages; 4,564 stale reads; 4,676 refusals; 2,409 demands for progress | held. The longest waits were 3.7 s for progress, and 15.3 s for a return |
| Evidence is true; the honest agree | 16,005 and 17,921 comparisons | held |
| **Nobody can freeze a name** | in the run with 4 thieves, all 491 updates and 21,068 lookups of the names under attack completed, the slowest in 7.2 s | held, at 320 writes a second and with no mob |
| **Asking does not give a name away** | with 9 honest operators up, no lone claim sent through the client was lost: of about 3,000 beside 4 thieves, and 4,400 beside 3 and one fault | held, within its limits |

## What falls short

- **A fifth fault costs names.** Beside 4 thieves, 85 of 89 lone claims were lost in the second after one honest operator was killed, and 238 of 244 while two were paused: 667 in the run.
  Seats go on taking notices, since the liars count as present. Careless liars took one the same way in seed 103, during a partition.
- **A claim that is not made by the book is taken even in a calm.** Beside 3 thieves `arklab` counts 98 stolen. Of those, 27 were signed twice, 30 were abandoned with no notice, and 41 were never sent in a valid form.
  In seeds 101 to 103 the liars took 50 names of which a second version had been sent first.
- **The first *Roster* run stalled, and had not recovered two minutes after its load ended.** The machine's load was 130, and a change of key that later took 1 to 4 s took 24. So the newcomer was not yet in when another
  operator was rolled back. With 3 liars that is five faults, and both were still recovering at the end. Some writes went on, and the second change was certified at 113 s, but no fresh lookup was answered from 30 s to 80 s, and only a quarter at the end.
  This is like [the documented limit](../docs/security.md#too-few-operators), and [the cause](recovery.md#why-two-recovering-operators-were-never-let-in) was traced later. The last listings showed 2,753 of the 5,199 names with a certified record, none of them out of date, and say nothing of the rest.
  The schedule was replaced by two in which liars and lost memories cannot exceed four. [A review](changed-tests.md#the-roster-schedule) found those weaker than they need be, and added a third.
- **A backlog clears slowly.** In *Split*, on starved cores, about half of the claims or more had no outcome. On the virtual machines 1,986 and 1,442 operations had no outcome in 30 s, of 1.6 million each, and 27,309 and 30,692 were refused.

## Not checked

A siege with a mob, `exhaust`, overload, or the full landrush; a change of roster or shards on separate machines; torn sectors, and slow or full disks; wrong clocks; retired keys; the gateways and the browser.
The power cuts were not repeated after 85d5e6e, though a later commit rearranged how `internal/store/disk` locks a directory; by reading, it does the same on Linux. Each schedule ran once or a few times, so a rare race could have been missed.
