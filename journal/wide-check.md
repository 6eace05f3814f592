# The wide check, beside the fixes

[The promises](../docs/testing.md) were checked on real processes while the bugs of the review of d98578b were being fixed. Its author wrote none of the registry's code.
Every run is here, and all ran on 8 cores of a machine that was busy. Before b0b28f9, two or three clusters often shared those cores, which is more than the limits of seconds allow for.

## What it found

- **[A start could clear 6 GiB of memory](bugs/start-clears-6-gib.md)**, and take 14 s over it. It showed in the first run after the check began to look at memory.
- **[A stale lookup asked only the relays](bugs/stale-from-relays-only.md)**, so a new client got an old disk's answer though every operator could be reached.

Both are fixed. A later run found that [a paused claim which was saved exited with the code for "lost"](#a-fifth-run-which-broke-p67). That is fixed too, and so, later, is [the case of a release](bugs/slow-claim.md).
Another found that [an operator which waited at a handover logged nothing](#a-run-in-which-keys-failed).
The run at d118cda found [a call that ended late, and a repeated command that was called lost](#a-run-which-broke-p38-and-p67).
The run at 6567bc0 found that [a name with rival updates cannot be read while the log stands still](#a-run-in-which-leaks-failed).
The run at 931e9e6 broke no promise, but showed that [a fix had made updates queue](#a-run-in-which-updates-queued).
With at most four liars, no run lost a saved write that a rescue had not listed, certified two records for a slot, or gave an old answer as fresh.

## The runs

| Commit | Seed | What | Result |
|---|--:|---|---|
| 0b1fadc | 2701 | `disks`, `rosters`, `liars`, `readers`, `relays`, `leaders` | Passed |
| | | `keys` | **P11**: `stale-between-keys`, which was not yet fixed |
| | | `starved` | Did not start, since it was run where there was no `wan.json`. That now has a plain error |
| 1d0cbd3 | 2702 | `rescues`, `leaks`, and an upgrade from d98578b in turn | Passed |
| | | `machines` | **P20**, by a fault of the check: its file of a future format had a wrong checksum, and was rightly set aside as damaged. With the right one it passed, at 562e474 |
| 562e474 | 2703 | `backups`, `keys`, `rescues`, `relays`, and an upgrade in turn | Passed |
| | | `leaks` | **P33**: the 6 GiB |
| | 2704 | `backups` | Passed |
| | | `relays` | **P19**: the stale lookup. Seed 2706 showed it again at 908c170 and 87455bd, once the episode aimed at it |
| 822dff3 | 2705 | `arkcheck` plain and `--aimed`, `starved`, and all the workloads but `long-partition` | Passed. In `starved` one step took 44.8 s |
| 908c170 | 2707 to 2709 | Three mixtures of rescues, changes of key, crash loops, floods and random faults, with up to four liars | Passed |
| | 2710 | Five liars | Failed, as it must: the operators had forked before the load began |
| 87455bd | 2711 | `upgrade` | Passed |
| | | `rosters` | **P38**: 12 of 30,836 calls ended over 3 s late, beside up to three other clusters |
| 88f612c | 2712 | All plans but `readers` and `starved` | Passed |
| | | `readers` | **P38**: one of 22,114 calls ended 3.07 s late, beside one other cluster |
| 05f2209 | 2712 | `readers`, `starved`, `short`, and the workloads `long-partition` and `thieves`, with little else on their cores | Passed. In `starved` the longest step took 8.2 s |
| | 2713 | The episodes `sleepers` and `kill-all` | Passed |
| b0b28f9 | 3811 | `rescues`, `rosters`, `keys`, `backups`, `leaders`, `starved`, `disks`, `short`, `upgrade`, `arkcheck --aimed`, and the workload `spread-wipe` | Passed |
| 5071c5a | 3812 | All 26 parts of `everything`: the 14 plans, `arkcheck` plain and `--aimed`, and the 10 workloads | Passed |
| 5071c5a, 05f2209 | 3812 | The workload `thieves` twice more at each, side by side, to compare what they refuse | Passed |
| d46e4e7 | 4101 | All 26 parts of `everything` | Passed. A first start ran nothing, since Go's build cache was emptied under it |
| | 4102 | Drafts of `returns`, `mishaps` and `years`, side by side | `returns` passed. `mishaps` stopped, by a fault of the check: it looked for a mirror's ledger in the wrong directory. `years` was interrupted after 300 s, with nothing broken until then |
| 95eedc0 | 4103 | `returns`, `mishaps`, `years`, `silences`, `rescues`, `relays`, and the episodes `calm`, `amend` and `damage`, up to four clusters at a time | Passed |
| | | `operators-old` and `mirrors-old`, with servers that were altered to answer before they have caught up | Failed, as it must: P17, P18 and P19 |
| 50ec5e3 | 5101 | All 30 parts of `everything`: the 18 plans, `arkcheck` plain and `--aimed`, and the 10 workloads | Passed |
| 5719c64 | 5102 | `upgrade`, `leaks` and `rescues` | Passed |
| 47084c3 | 6101 | All 30 parts of `everything` but `leaders` | Passed |
| | | `leaders` | **P67**: [a claim that was saved exited with 3](#a-fifth-run-which-broke-p67) |
| 29e3698 | 7101 | All 30 parts of `everything` but `long-partition`, which was not run | Passed, [as reported](#two-runs-whose-logs-were-not-kept). Its logs were not kept |
| ec7381e | 8101 | 15 of the plans | Passed, [as reported](#two-runs-whose-logs-were-not-kept). Its logs were not kept |
| | | `leaks` | **Failed**, by a fault of the check |
| | | The other 14 parts | No result, since the machine was shut down |
| 4d8fb00 | 9101 | All 30 parts of `everything` but `keys` | Passed |
| | | `keys` | **P51** and **P43**: [an epoch ended, and no log said so](#a-run-in-which-keys-failed) |
| | | The episode `rekey-all`, which `keys` had left out, and `thieves` without its faults | Passed |
| 8f5536f | 9101 | `keys`, with the first fix | **P51** and **P43**, as before |
| 27d03ee | 9101 | `keys`, with a draft of the second fix | Passed |
| d118cda | 9201 | All 30 parts of `everything` but `rosters` and `machines` | Passed |
| | | `rosters` | **P38**: [one of 25,845 calls ended 3.15 s late](#a-run-which-broke-p38-and-p67) |
| | | `machines` | **P67**: [a saved change, run again after a kill, exited with 3](#a-run-which-broke-p38-and-p67) |
| 6567bc0 | 10101 | All 30 parts of `everything` but `leaks` | Passed |
| | | `leaks` | **P53** by the judge, and **P42** in truth: [one lookup was refused](#a-run-in-which-leaks-failed) |
| 931e9e6 | 10201 | All 30 parts of `everything` | Passed, but [updates were much slower](#a-run-in-which-updates-queued) |
| | | `three-thieves` once more, and it and `spread-rollback` with the desk of 6567bc0, to compare them | No wrong answer, by `arklab`'s own checker |
| 5f34022 | 10201 | `three-thieves` and `spread-rollback`, on cores that were short | Passed |
| 5f34022 | 10301 | All 30 parts of `everything` | Passed, and [updates no longer queued](#a-run-after-the-undoing) |

`short` also passed with seed 1 three times, once on two cores and without root.

The first two breaches of P38 came as an outage on two shards ended. Many clients were late together, and they all live in the driver's one process, so it was probably short of processors. `readers` passed with the same seed when it had the cores nearly to itself, though on a later commit. `rosters` was not run again with its seed.

**The workloads passed both checkers, but refused much**: 21% of all operations in `thieves`, 34% in `spread` and 75% in `swamped`. Another cluster shared their cores, so those figures say little of the registry.
With the cores to itself, `thieves` refused 9.4% of all operations and 5.1% of the plain lookups at 05f2209, and 5.4% and 1.0% at d98578b. That is one run of each.

## After the last fix

The runs with seeds 3811 and 3812 were made by a second reader, who wrote neither the registry nor the check. No part failed, so none was run again to make it pass.
At 5071c5a four parts ran at a time, each on 8 cores of its own. The longest demanded step took 4.9 s in the plans, and the slowest return of a wiped operator 16 s.

The workloads are judged for wrong answers, and have no limit on refusals. These are the shares of all operations that they refused at 5071c5a, with the outages that they stage counted in:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | 1 of 81,600 | `long-partition` | 4.5% |
| `three-thieves` | 0.2% | `ousting` | 9.4% |
| `spread` | 1.8% | `thieves` | 28% |
| `spread-rollback` | 2.3% | `swamped-roster` | 39% |
| `spread-wipe` | 2.8% | `swamped` | 46% |

In `ousting`, the three `spread` and the two `swamped` workloads, the load itself was short of processors, and sent up to 9% of its requests late.

**`thieves` may have become worse.** With one seed it refused 28%, 24% and 20% at 5071c5a, and 19% and 10% at 05f2209. The worst p99 of a class of claims was 23 to 29 s, against 17 and 18 s.
That leaves out the claims that had no outcome, of which there were 23 to 27%, against 20% and 39%. The runs are few and differ widely, and no cause was looked for.

## A third run, and a reading of the check

The run with seed 4101 was made by another reader who wrote none of the registry's code. Its parts ran one after another on 8 cores of a machine whose other cores were busy. Only `long-partition` shared them with other clusters, though a compiler or a judge at the lowest priority sometimes did.
No promise was broken. The longest step that P10 demanded took 5.5 s, and the slowest return of a wiped operator 15.9 s. The workloads refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | 0.1% | `ousting` | 9.7% |
| `three-thieves` | 0.3% | `thieves` | 11% |
| `spread-rollback` | 2.2% | `spread` | 19% |
| `long-partition` | 4.6% | `swamped-roster` | 35% |
| `spread-wipe` | 8.1% | `swamped` | 50% |

`spread` and `spread-wipe` refused much more than with seed 3812, and `thieves` much less. That is one run of each, with a load that was short of processors.
In `spread` all operators are killed just after one has been wiped, beside three liars, and five are paused 10 s later. No lookup was answered until that pause had ended, and **half were still refused when the load ended, 26 s after the restart**. With seed 3812 they came back after 7 s. [Later runs](#two-stalls-explained) suggest why.

That reader also held the check against each promise, and found these gaps, which are now closed:

- **One server that answered from an old disk was hidden by the rest** (P17, P18, P19), since a stale lookup asks them all and keeps the newest answer. Each is now asked by a client that can reach no other.
- **A zone that went back, or became empty, passed** (P65), and the primary never lost its disk.
- **No history was read during a fault** (P36).
- **Six episodes were in no plan**, among them the only pause that outlasts every timer (P32). A test now demands that each is in one.
- **One exit among 26 servers with full disks was enough** (P49). No write-ahead log was ever damaged or swapped, no key ran twice, and some ledger was always sound.
- **Any error passed for the refusal of a bad change of roster** (P50), and none was sent that changed two seats, or sent twice. No claim was posted unsealed (P62).
- **A mirror could have refused every write over HTTP, and all of RDAP** (P48). No server was ever seen to say that it is not ready (P47).
- **One bad leader had the 15 s that four had** (P41). They now have 4.8 and 10.2 s. `leaders` has not been run since, but its steps with seed 4101 took at most 1.1 and 6.7 s.

None of the new checks has found a bug. [The gaps that are left](../cmd/arkcheck/README.md#where-a-check-is-weaker-than-its-promise) are listed with the promises.

**A new client falls behind while the roster changes every few seconds.** In `years` with seed 4103, on cores that were short, 121 of the 388 lookups by clients with only the genesis file were refused at their deadline, and most of those that came after the 200th change. Old clients had 1.3% refused.
Once the changes had stopped, a new client's first lookup took 0.4 s. With seed 4102, which got as far as change 146, it was 4 of 204. No check has a limit on it.

## A fourth run

The run with seed 5101 was made by another reader who wrote none of the registry's code. Its parts ran one after another on 8 cores of a machine whose other cores were very busy. For about two minutes, a compiler and some tests at the lowest priority shared them.
No promise was broken. The plans recorded 127,045 writes, 254,648 fresh reads and 55,548 stale ones. The longest step that P10 demanded took 6.0 s, and the slowest return of a wiped operator 15.6 s. The workloads refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | none | `spread-rollback` | 6.5% |
| `three-thieves` | 0.1% | `spread` | 24% |
| `spread-wipe` | 0.6% | `ousting` | 26% |
| `long-partition` | 4.4% | `swamped-roster` | 34% |
| `thieves` | 6.0% | `swamped` | 43% |

`ousting`, `spread` and `spread-rollback` refused more than with seed 4101. In those the load was short of processors, and sent 27%, 18% and 15% of its requests late. That is one run of each, and no other cause was looked for.

## A fifth run, which broke P67

The run with seed 6101 was made from a new clone of 47084c3, by another reader who wrote none of the registry's code. Four parts ran at a time, each on 8 cores of its own, and the upgrade started from d98578b. Other tests shared the machine for about the first minute. No part was run twice.

**In `leaders`, one command's exit code was false**, of 2,817 in all the plans. An `ark claim` sent its record, and was paused. That record won version 1, and the owner saved version 2 through the library 8 s later. When the command went on, it exited with 3, which means "lost".
Its message was true: it said that this claim, or an identical one, is saved as version 1. The record is in the final history, and the name was still the claimant's. But a script that goes by the code would take it for somebody else's.

The fault was the command's, and not the judge's. [The fix for a slow claim](bugs/slow-claim.md) gave that code on purpose, since the command cannot tell its own record from an identical one of long ago, and its test demanded it. That fix is newer than the run with seed 5101. The load meets this case only by chance, and met it once.

**[The fix](bugs/saved-claim-called-lost.md) is 20c268c.** A reader who did not write it ran `leaders` from a new clone of that commit, once with seed 6101 and once with 6102. Both passed, with 253 and 246 exit codes judged. No other part was run again.
A seed does not fix the timing, and neither of those runs met the case. [Claims that were paused on purpose](testers.md) did: of 127 that were saved and then edited by the owner, 90 exited with 0, 37 with 7, and none with 3. After a release the code was still 3, until [slow-claim](bugs/slow-claim.md) was cured.

At 47084c3 no other promise was broken. The plans recorded 126,373 writes, 250,475 fresh reads and 54,379 stale ones. The longest step that P10 demanded took 6.1 s, and the slowest return of a wiped operator 15.6 s. Beside a starved operator a step took 7.4 s, against 2.8 s with seed 5101. The workloads had no wrong answer, and refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | 1 of 81,600 | `ousting` | 4.1% |
| `three-thieves` | 0.05% | `long-partition` | 4.5% |
| `spread-wipe` | 0.9% | `thieves` | 21% |
| `spread` | 1.6% | `swamped-roster` | 33% |
| `spread-rollback` | 1.6% | `swamped` | 42% |

**`thieves` refused much more than with seed 5101**, when it was 6.0%, though its load sent only 0.5% of its requests late. Earlier runs had up to 28%. That is one run, and no cause was looked for. Three operations in `long-partition` had no outcome when it ended, as with seed 5101.

The run could not judge P15, which needs many machines, or P37, since the workloads have no limit on refusals. It has no browser for P66. For P55 it shows only an upgrade in which all stop at once, and nobody is taken back. No plan stages the attacks in the README's known issues.

## Two runs whose logs were not kept

Other independent readers made these. They are given here as those readers reported them, and could not be checked.

**At 29e3698, with seed 7101,** 29 parts passed, with 3,672,495 comparisons. `long-partition` was not run. `silences` and most of `years` had only 4 cores.
`thieves` refused 6.9% with that seed, 27% and 13% with seed 6101, and 33% and 23% with seed 5101. That reader traced the differences to [unread-after-a-restart](bugs/unread-after-a-restart.md).

**At ec7381e, with seed 8101,** the run was cut short when the machine was shut down. These plans had passed: `rosters`, `readers`, `silences`, `years`, `rescues`, `disks`, `liars`, `leaders`, `machines`, `starved`, `mishaps`, `relays`, `returns`, `backups` and `short`.
`leaks` failed by a fault of the check, whose own rollback of a disk was now recognised as a restore. So the other plans' rollbacks were weaker in that run too. That is mended in 7eb0779. The other parts have no result.

## A run in which `keys` failed

The run with seed 9101 was made from a new clone of 4d8fb00, by another reader who wrote none of the registry's code. Two parts ran at a time, each on 8 cores, and the machine's other cores were very busy. The upgrade started from d98578b.
The plans recorded 132,432 writes, 266,237 fresh reads and 55,205 stale ones, of which the judge made 2,424,096 comparisons. No answer was wrong. The longest step that P10 demanded took 6.4 s. The slowest return of an operator that had lost its memory took 24.1 s, against 15.6 s with seed 6101.

**In `keys`, the check waited in vain for an epoch to end.** Four operators were down, and a seat was given a new key. The outgoing operator logged about a second later that its last epoch had ended. The other eight then waited for their peers, and [logged nothing](bugs/silent-gathering.md) until the four came back.
The check goes by those logs, so it reported P51. It then never started the new key, and reported P43 of the retired one. It also left out the episode `rekey-all`, which was run by itself afterwards, and passed.

The first fix, d28375c, passed its own test, but `keys` failed in the same way at 8f5536f. That fix missed an operator that reaches the handover without a restart, which is the usual way. With a draft that logs in either case, `keys` passed. The check was not changed.

The workloads had no wrong answer, and refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `three-thieves` | 0.3% | `ousting` | 11% |
| `honest-nine` | 1.7% | `spread` | 13% |
| `spread-wipe` | 2.4% | `thieves` | 22% |
| `spread-rollback` | 2.9% | `swamped-roster` | 35% |
| `long-partition` | 4.4% | `swamped` | 47% |

In seven of them the load was short of processors, and sent 2 to 10% of its requests late. When they ended, 106 operations in `ousting` had no outcome, and two in `long-partition`.
`honest-nine` refused 1,426 operations, against one with seed 6101. But 47084c3 refused 3,331 on this busy machine, in one run, so that is no sign of a change in the code.

**Without its faults, `thieves` still refused a few updates of the victims' names** (P37). The liars and the mob were kept, and the other 16 cores of the machine were very busy. The last two runs had a scratch log of refusals.

| Cores | Victims' updates refused | Victims' lookups refused | All updates refused | Claims refused |
|--:|--:|--:|--:|--:|
| 8 | 4 of 301 | 0 of 21,023 | 104 of 6,838 | 291 of 11,411 |
| 8 | 2 of 279 | 0 of 20,863 | 71 of 6,813 | 0 |
| 16 | 0 of 379 | 0 of 20,812 | 3 of 6,826 | 0 |

The victims fared no worse than other names. In the second run, each time that a seat refused an update as overloaded, it was for want of room in its lane. That was commonest just after a new epoch, and the liars brought one about every 5 or 6 s.
The lab's owner gives up on an overloaded registry after 2 s, so 70 of those 71 updates had only one call. Whether another would have got through was not measured.

The run could not judge P15 or P37, and has no browser for P66. For P55 it shows only an upgrade in which all stop at once.

## A run which broke P38 and P67

The run with seed 9201 was made from a new clone of d118cda, by another reader who wrote none of the registry's code. Four parts ran at a time, each on 8 cores of its own, and the upgrade started from d98578b. No part was run twice. `keys` passed.
The plans recorded 129,490 writes, 258,120 fresh reads and 54,822 stale ones, of which the judge made 2,379,890 comparisons. Two of those failed. The longest step that P10 demanded took 5.7 s, and the slowest return of an operator that had lost its memory 15.8 s.

**In `rosters`, one claim ended 3.15 s after its deadline** (P38). The grace is 3 s. An outage on two shards had just ended, and about 1,500 calls were waiting in the driver's one process. In that plan 35 calls ended over 1 s late, both writes and lookups.
For two seconds the load signed 7 records a second, against about 60 before. So the driver was probably short of processors, as in the two earlier breaches. That is not proven: no profile was taken, and a wait inside the client is not ruled out.

**In `machines`, a change that was saved was called lost** (P67). An `ark set --from 51` saved version 52, printed its result, and was killed. Another writer saved version 53. The same command was run again from the same home. It exited with 3, and said "your record was not saved". The change is in the history once.
By a reading of the code, the kill came after the command had forgotten its record, which is the second case of [repeated-or-new](bugs/repeated-or-new.md). The second run was then a new command. It found its own data at version 52, looked again to confirm that, and found version 53.
So `--from` kept the change from being made twice, but did not make the exit code true. The case was not reproduced. The judge excuses such a run only for a claim, and was not changed. It has since been reproduced, and [fixed](bugs/repeated-from.md).

The workloads had no wrong answer, and refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `three-thieves` | 0.4% | `spread` | 8.6% |
| `honest-nine` | 1.1% | `ousting` | 12% |
| `spread-rollback` | 2.0% | `thieves` | 24% |
| `spread-wipe` | 3.9% | `swamped-roster` | 42% |
| `long-partition` | 4.4% | `swamped` | 49% |

In seven of them the load was short of processors, and sent 1 to 14% of its requests late. When they ended, 362 operations in `swamped-roster` had no outcome, 15 in `ousting`, four in `thieves` and two in `long-partition`.
`swamped-roster` refused more than the 33 to 39% of the earlier runs. `honest-nine` refused 882 operations, against one with seed 6101, which also ran four parts at a time. That is one run of each, and no cause was looked for.

The run could not judge P15 or P37, and has no browser for P66. For P55 it shows only an upgrade in which all stop at once.

## A run in which `leaks` failed

The run with seed 10101 was made from a new clone of 6567bc0, by another reader who wrote none of the registry's code. Two parts ran at a time, each on 8 cores, and the machine's other cores were very busy. The upgrade started from d98578b. No part was run twice.
The plans recorded 130,766 writes, 259,953 fresh reads and 54,929 stale ones, of which the judge made 2,393,978 comparisons. One of those failed. No call ended as much as 1 s after its deadline.
The longest step that P10 demanded took 5.7 s, and 9.3 s beside a starved operator. The slowest return of an operator that had lost its memory took 18.2 s.

**In `leaks`, one DNS lookup was refused** while every request was owed an answer. The judge counts that under P53, but no retired key was accepted. The plan cuts the thief's hosts off from the four remaining operators, and the nine newcomers live on those hosts too.
With this seed the leader and the next two were among the four, so the log stood still for 4.9 s. The name had rival updates, and [its lookups waited for the log](bugs/rivals-in-a-standstill.md). That breaks P42. The check was not changed.

The workloads had no wrong answer and no theft, and refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | 6 of 81,600 | `long-partition` | 4.4% |
| `three-thieves` | 0.2% | `thieves` | 6.4% |
| `spread-wipe` | 1.0% | `ousting` | 9.2% |
| `spread-rollback` | 1.7% | `swamped-roster` | 41% |
| `spread` | 3.3% | `swamped` | 41% |

In six of them the load was short of processors, and sent 1 to 7% of its requests late. Four operations in `ousting` had no outcome, three in `long-partition`, and 176 in `swamped-roster`.

**The operations with no outcome in `swamped-roster` break no promise.** Those 176, like the 362 with seed 9201, were all claims from the thief's city, where the workload delays each by 2 s on its way to an honest seat. They ended as "outcome unknown" at the load's deadline of 30 s.
In the recorded quarter, all such claims were sent between 6 and 13 s, and the faults lasted from 8 to 24 s. The backlog's first outcomes came after 27 s, or 29 s with seed 9201, and its last 12 s later. The other cities' slowest claims took 26 and 24 s, and the last phase was answered in full.
The logs of seed 9101, which left none, are gone.

**A reading of the judges found two gaps.** A theft could not fail a workload, which 479c3c1 has mended. And no exit with 4 is held against the name's history, nor is an exit with 3 shown to have had a rival.
A scratch judge did that for this run: 1,073 lookups, 17 writes that exited with 4 and 734 with 3 were all true. Nor had any of 263 commands that said "nothing was changed" been saved by an earlier run.

The run could not judge P15 or P37, and has no browser for P66. For P55 it shows only an upgrade in which all stop at once.

## A run in which updates queued

The run with seed 10201 was made from a new clone of 931e9e6, by another reader who wrote none of the registry's code. Two parts ran at a time, each on 8 cores, and the machine's other cores were very busy. The upgrade started from d98578b. All 30 parts passed at the first try.
The plans recorded 125,530 writes, 251,791 fresh reads and 53,573 stale ones, of which the judge made 2,337,644 comparisons. No call ended more than 1.3 s after its deadline.
The longest step that P10 demanded took 5.6 s, and the slowest return of an operator that had lost its memory 16.0 s.

**Updates were much slower in five of the workloads.** At that commit [an update that found no room waited for it](bugs/updates-refused-in-a-stall.md). Fewer were refused, but the queue outlasted the faults. Each cell has seed 10101 first, and then this run:

| Workload | The median update, in s | Updates refused | Updates with no outcome in 30 s |
|---|--:|--:|--:|
| `three-thieves` | 1.3, 4.3 | 17, 0 | 0, 0 |
| `thieves` | 3.6, 11.8 | 1,874, 412 | 0, 140 |
| `spread-wipe` | 1.3, 6.0 in the last phase | 352, 1 | 0, 0 |
| `spread-rollback` | 1.6, 9.2 in the last phase | 641, 8 | 0, 65 |
| `ousting` | 3.0, 8.7 in the last phase | 2,519, 997 | 3, 189 |

With the same seed, `three-thieves` had a median of 5.9 s in a second run, and 1.4 s once only the desk was put back as it had been. So b73f74a has undone the change.
**Three further runs with the old desk were short of processors, and settle nothing.** `spread-rollback` refused 14% of all operations in one, and 3.2% at 5f34022, with a median update of 3.4 and 2.5 s in its last phase. At 5f34022 `three-thieves` refused 7.3%, and its median was 7.3 s.
In those the load sent 23%, 7% and 6% of its requests late, and the operators got 2.6 to 4.5 cores, where they had about 6. [The next run](#a-run-after-the-undoing) repeated both.

The workloads had no wrong answer and no theft, and refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | none | `long-partition` | 4.5% |
| `three-thieves` | 0.2% | `thieves` | 5.2% |
| `spread-rollback` | 0.7% | `ousting` | 10% |
| `spread-wipe` | 0.9% | `swamped-roster` | 38% |
| `spread` | 3.3% | `swamped` | 45% |

In six of them the load was short of processors, and sent 2 to 6% of its requests late. Besides those updates, 312 operations in `swamped-roster` had no outcome, 25 in `ousting` and four in `long-partition`.

The run could not judge P15 or P37, and has no browser for P66. For P55 it shows only an upgrade in which all stop at once.

## A run after the undoing

The run with seed 10301 was made from a new clone of 5f34022, by another reader who wrote none of the registry's code. Two parts ran at a time, and four in the last nine minutes, each on 8 cores. The comparisons above ran during its first six minutes, and may have shared those cores.
The upgrade started from d98578b. All 30 parts passed at the first try. The plans recorded 126,726 writes, 252,753 fresh reads and 55,115 stale ones, of which the judge made 2,363,966 comparisons. No call in them ended more than 1.9 s after its deadline.
The longest step that P10 demanded took 5.9 s, and the slowest return of an operator that had lost its memory 15.7 s.

**Updates no longer queue, and are [refused again](bugs/updates-refused-in-a-stall.md) instead.** The desk's code is that of 6567bc0. Each cell has seed 10101 first, and then this run, in which every update of these workloads had an outcome:

| Workload | The median update, in s | Its p99, in s | Updates refused |
|---|--:|--:|--:|
| `three-thieves` | 1.3, 1.5 | 6.4, 6.6 | 17, 8 |
| `thieves` | 3.6, 4.6 | 16.6, 16.4 | 1,874, 1,971 |
| `spread-wipe` | 1.3, 1.2 in the last phase | 6.6, 6.1 in it | 352, 271 |
| `spread-rollback` | 1.6, 1.1 in the last phase | 7.4, 5.3 in it | 641, 269 |
| `ousting` | 3.0, 2.4 in the last phase | 8.7, 8.3 in it | 2,519, 1,992 |

The workloads had no wrong answer and no theft, and refused these shares of all operations:

| Workload | Refused | Workload | Refused |
|---|--:|---|--:|
| `honest-nine` | none | `ousting` | 6.6% |
| `three-thieves` | 0.2% | `thieves` | 7.4% |
| `spread-wipe` | 0.8% | `spread` | 10% |
| `spread-rollback` | 0.8% | `swamped` | 41% |
| `long-partition` | 4.4% | `swamped-roster` | 45% |

In six of them the load was short of processors, and sent 1 to 10% of its requests late. 496 operations in `swamped-roster` had no outcome, 17 in `ousting` and one in `long-partition`.
**`swamped-roster` did worse than in any earlier run**, where it refused at most 42% and left at most 362 without an outcome. `spread` refused three times as much as in the last two. That is one run of each, and no cause was looked for.

The run could not judge P15 or P37, and has no browser for P66. For P55 it shows only an upgrade in which all stop at once.

## Runs near the end of the fixes since 691265f4

Each had five to nine cores of a busy machine. Every plan ran at least once, and none failed.

| Commit | Seed | Plans |
|---|--:|---|
| eb70f66b | 270109 | `absence`, `backups`, `disks`, `draws`, `mishaps`, `opening`, `registrars`, `relays`, `rescues`, `returns`, `rosters`, and `upgrade` from 691265f4 |
| d228447b | 270110 | `followers`, `handovers`, `keys`, `leaks`, `machines`, `primary`, `readers`, `restarts`, `silences`, `years` |
| 1d96c607 | 270111 | `absence`, `draws`, `keys`, `lateness`, `leaders`, `liars`, `opening`, `readers`, `restarts`, `short`, `starved` |

A tester, a model, also checked a record of its own at eb70f66b: 794,647 calls in 23 runs, with up to about 350 writes a second and 418 steps of faults. It found no bug.
Three reports were faults of its checker, whose corrections two other models read. It did not judge bounds near a second, clocks, the fairness of draws, four liars, sponsors, EPP or the libraries.

## Two stalls, explained

The logs of both runs were gone, so another reader made new ones with the same seeds, on two cores of an AMD EPYC machine. Both stalls came back, and neither showed a rule that was stuck.

**After a power cut, fresh lookups wait for the log.** A restarted operator vouches for nothing until an epoch has ended, so each leader that is deposed on the way delays lookups too. In `spread` the nine honest operators that remember are all needed for that.
If processors are short, honest leaders fall as well as lying ones, and the patience grows. The rolled-back operator may also still be out when another is wiped, which makes five faults.

| Scale, shards | The rolled-back operator at the wipe | Fresh lookups after the restart |
|---|---|---|
| 0.03, one | Back | Returned after about 13 s, which held the start, four changes of leader, and the pause of five |
| 0.03, two | Still out | None until the load ended. The epochs ended after 25 and 27 s, each with four changes of leader. One of those leaders had 10 s |
| 0.05, two, with mirrors | Still out | None until the load ended. Both lost operators were back 44 s after the restart. Its logs were not kept |

The load was short of processors in all three. None had a wrong answer, and each answered all of its final lookups.

**A new client verifies every change since the genesis**, which takes 1.1 ms each, nearly half of it to check the sealing keys. All of the check's clients live in one process, which also verifies the whole chain for each proof that it gets by HTTP.
By change 90 half of that process's time went on chains. A new client that came alone was mostly answered within a second, and six that came together took 5 s. Between changes 2 and 94, 15 of about 220 were refused, and the run was then interrupted. The process had a raised priority for its last three minutes.
On the simulated clock, where work takes no time, twelve new clients among 230 changes were each answered within 3 ms. So the cause is work, which `genesis.rosters` does not spare, since that is verified too.

## What a restart costs

When all operators are killed twice within seconds, and only nine come back, a demanded step took up to 32 s at 1d0cbd3, and up to 6 s at 88f612c. After 20 s of kills at random it took 13 s.

## What was wrong with the first draft of the check

A misspelt plan ran nothing, and passed. So did a recording that had been cut short. The count for P27 could not fail by itself. A run that stopped early did not say which episodes it had left out.
The judge refused every certificate from before a rescue, and had no tests. The 30 s that a DNS gateway seemed to need after a sleep (P52) was the check's own wait for a query that it had sent too soon.

## What it does not do

- The liars of a rescue hand in true surveys. `TestRescue` and the tests of `internal/server/rescue` have some that do not.
- The thief of `leaks` runs the honest program with the retired keys. Forgeries that need more are in the simulator.
- P37 has no limit of time, and P66 is left to the browser's tests. P15 needs many machines.
