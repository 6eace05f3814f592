# Protocol 4 on separate machines

## The question

Written before the machines were started. At db7e27c the worst p99 of claims in `claims.json`, at 20,000 a second beside four liars, was 1.7 to 2.2 s on separate machines, and the goal is 1.1 s.
Since then the judge of the leader, admission and the client's path have changed. On one idle machine of 32 cores, at 0.06 of that rate, the figure fell from 1.41–1.47 s to 1.13–1.21 s. That run already keeps 18 cores busy, so one machine cannot offer the full rate.

**Does the gain hold at the full rate, where db7e27c lost a further 0.3 to 0.8 s, and does the new judge get rid of four bad leaders there?**

The smallest cluster that answers it is that of the earlier figures: 13 operators and 13 machines for the load, of 8 cores each, in 8 sites. With fewer machines for the load, the newcomers' sockets and packets would be what is measured.
Machines differ from day to day, so db7e27c runs on the same ones, in turn with the new code.

## The answer

**The gain holds, and the goal is just missed.** Beside four careless liars the headline was 1.07 to 1.14 s in four runs and 1.56 s in the fifth, against 1.66 to 2.41 s for db7e27c. One run of five met 1.1 s. With no liars it was 0.81 s, against a goal of 0.75 s.

**Beside four determined liars the registry collapsed.** The judge removed them in 3.9 s, but 72% of claims and 82% of lookups were still refused in the last 35 s of the run.

No run gave a wrong answer. The new code is 4bc15f59 throughout, so later commits are not measured here. Times are p99 in ms unless marked.
The new benchmark calls `Client.Claim`, and the old one skipped the lookups that `Claim` then made, so **every comparison on `claims.json` favours db7e27c**. The changes were measured only together; [admission](admission.md) and [the client's path](the-clients-path.md) have what each gains on a simulated clock.

## On one machine

An AMD EPYC virtual machine of 32 cores did nothing else. The two commits ran in turn, with no warm-up:

    arklab bench workloads/claims.json --scale 0.06 --lanes 0.06 --wan wan.json --network packets --loss 0.1 --history-share 0.02

| Run | Code | Headline | Fresh claims alone (phase 3): p50, p99 | Newcomers among those: p50, p99 | Slowest claim | Seconds of processor that the host withheld |
|--:|---|--:|---|---|--:|--:|
| 1 | db7e27c | 1,475 | 791, 1,376 | 1,139, 1,434 | 2,951 | 6.1 |
| 2 | new | 1,212 | 737, 991 | 746, 1,028 | 1,666 | 4.8 |
| 3 | db7e27c | 1,434 | 786, 1,376 | 1,131, 1,458 | 2,167 | 6.2 |
| 4 | new | 1,147 | 741, 1,057 | 746, 1,028 | 1,754 | 5.8 |
| 5 | db7e27c | 1,409 | 766, 1,376 | 1,131, 1,466 | 1,821 | 9.3 |
| 6 | new | 1,131 | 733, 987 | 741, 1,020 | 2,143 | 2.5 |

The load was on time, nothing was refused, and no view or epoch began. The gain is mostly the newcomers', who cost 350 ms more than the median claim and now cost under 10 more. In all six runs the headline came from the uncontested claims of phase 2, beside races of 300.

## On separate machines

| The setting | |
|---|---|
| Machines | 26 AMD EPYC virtual machines (family 26, model 2) of 8 cores and 32 GiB, with 20,000 open files each. Their hosts have other tenants, and their traffic goes through tunnels on their own cores. They were held for 20 minutes, which is 69 core-hours |
| Sites | Seats 0 to 3; 4; 5; 6; 7 and 8; 9 and 10; 11; 12. Each seat has a load machine in its site |
| Network | Between sites, the mean of the round trips in `wan.json` (58 to 280 ms) and 0.1% loss. No delay inside a site. Packets of 1,500 bytes, and BBR. No relays |
| Commands | [Those of the manual](../cmd/arklab/README.md#separate-machines), with `--stated-addresses`, `--city`, `--history-share 0.02` and the default rules and limits. Every run began with empty data, and the operators started 21 to 28 s before the load |
| Checks | Each part verified every answer and looked up every written name at the end. `arklab check --partial` then compared the histories of all 13 parts |

The merged summaries are in [reports/protocol-4](reports/protocol-4). Runs are numbered in the order in which they were made, and none is left out.

### claims.json

| Run | Code | Liars | Headline | Claims in phases 1 to 4 | Slowest claim | Updates | Lookups | Most cores that a host withheld from an operator, on average |
|--:|---|--:|--:|---|--:|--:|--:|--:|
| 1 | new | 4 | **1,139** | 1,028; 1,049; 1,049; 1,139 | 3,609 | 766 | 481 | 2.2 |
| 2 | db7e27c | 4 | 2,212 | 1,368; 2,146; 1,794; 2,212 | 4,848 | 725 | 406 | 3.6 |
| 3 | new | 4 | **1,565** | 1,106; 1,565; 1,139; 1,073 | 4,697 | 737 | 395 | 3.5 |
| 4 | db7e27c | 4 | 2,408 | 1,327; 2,408; 1,999; 2,343 | 5,704 | 872 | 377 | 2.3 |
| 5 | new | 4 | **1,139** | 1,106; 1,139; 1,032; 1,024 | 3,365 | 479 | 467 | 2.5 |
| 6 | db7e27c | 4 | 1,663 | 1,303; 1,663; 1,597; 1,573 | 3,381 | 527 | 404 | 1.1 |
| 7 | new | 0 | **807** | 807; 754; 766; 750 | 1,513 | 334 | 268 | 1.6 |
| 8 | new | 0 | **811** | 811; 746; 741; 725 | 1,265 | 363 | 270 | 1.7 |
| 10 | new | 4 | **1,122** | 1,081; 1,024; 1,106; 1,122 | 3,610 | 506 | 393 | 1.5 |
| 11 | new | 4 | **1,073** | 1,049; 1,073; 1,045; 1,012 | 3,254 | 557 | 401 | 1.8 |

Each run had 734,510 operations. None was refused or unresolved, no view or epoch began, and at most 0.3% were sent late. In runs 1, 6, 7 and 10, one or two load machines sent 1.3 to 1.9% of their own requests late.

- db7e27c took about as long as it had on other machines (1,729 to 2,228), so the two sets of figures compare.
- Run 3 was slow from its fifth second to its thirteenth. The hosts withheld 3.5 and 2.6 cores from two honest operators in that run, and beside four liars every honest one may be needed. That is a likely cause, and not a proven one.
- The goals beside liars are 700 for updates and 450 for lookups. Each was missed in two runs of five. A phase has only about 120 updates and 1,200 lookups, so those percentiles rest on a few operations.
- With no liars the headline comes from phase 1, the first five seconds at a tenth of the rate. The phases at the full rate took 725 to 766.
- A write costs an honest operator what it did: 116 to 122 µs.
- A newcomer still dials 12 to 13 times for one claim, although it was meant to dial few servers.
- The final lookups, which come in one burst, were turned away as overloaded tens of thousands of times under both commits. All were answered on a later try.

### bad-leader.json

Seats 0 to 3 play `delay` from 10 s on, beside 20,000 claims, 2,000 updates and 30,000 lookups a second. Run 9 was the new code with `--submit`. Run 12 was db7e27c, whose benchmark always submits, and was added to learn whether the collapse is new. **Each ran once.**

| Phase | Code | Claims with no outcome | p99 of the rest | Updates with no outcome | p99 | Lookups with no outcome | p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| 0 to 10 s | new | 0.02% | 3,228 | 0 | 428 | 0 | 522 |
| | db7e27c | 0.2% | 2,818 | 0 | 467 | 0 | 371 |
| 10 to 25 s | goal | 3% | 5,000 | | | | |
| | new | **77%** | 14,287 | **66%** | 9,110 | **71%** | 2,507 |
| | db7e27c | 93% | 29,229 | 10% | 21,496 | 6% | 9,110 |
| 25 to 60 s | goal | 1% | 2,000 | | 1,000 | | |
| | new | **72%** | 10,158 | **71%** | 3,260 | **82%** | 2,687 |
| | db7e27c | 95% | 30,004 | 65% | 28,312 | 50% | 9,962 |

The new code completes more claims, and leaves nothing unresolved where the old left 584,561 operations. **But it fails more lookups and updates than db7e27c did.** The updates that it failed were never sent, since their owners could not look the name up.
The comparison is rough: the old run's load ran out of sockets and sent 4.7% of its requests late, so it pressed less hard, and one of its operators did not answer the last comparison of roots. The new run's load sent 1.5% late, which cannot explain refusals.
The first phase's p99 includes claims that ran into the attack. Before its last second, the new code's uncontested claims took 0.9 to 1.7 s.

What the operators' logs and counters show of run 9:

| Seconds | |
|---|---|
| 11.2, 12.1, 13.0, 13.9 | The four liars fall, 0.9 s apart. At db7e27c they fell 1.9 s apart |
| 14 to 18 | At least 98% of the uncontested claims of each second are refused, and about 85% of lookups. No epoch has ended yet |
| 15.8, 18.4 | The honest leaders 4 and 5 fall too |
| 22 to 54 | Eight epochs end, one every 4 or 5 s. That fits `churn`: each of four liars has two rejoins that wait for nothing |
| 24 to 56 | Six of those eight are followed, 1.8 to 2.0 s later, by the fall of an honest leader: 6, 7, 8, 9, 10 and 11 |
| 71 | After the load has ended, leader 12 falls, and the lead comes round to the liars again |

So the judge removes liars quickly, but under this load honest leaders do not last, least of all at the start of an epoch. The logs do not say which of the reasons to complain applied.
The operators' loops were not full: those that we read (4, 5 and 9) were busy for 23 to 84% of the time, and the processes used 2 to 4 cores. Each sent and received up to 140,000 TCP segments a second or more, against about 100,000 received in the calm, so the tunnels may have been a limit. We did not measure that.
Clients added to the load, with 2.9 million retries and 24 dials for each newcomer. Operators 9 to 12 each made 12,000 to 15,000 fetches and the other honest ones under 300, which fits `starve`.

The simulated clock, at 0.04 of the rate, had shown 24% of claims refused in a shorter run of the same attack, so it is no guide to the full rate.

## What is left open

- The run ended 6 s after the liars' last free rejoin. Whether the registry recovers once those are spent needs a longer run.
- Which move starts the collapse is unknown. `--liar 0=delay:starve` and the like would separate them.
- Why lookups are refused for the whole attack is unknown. The first suspect is the rule that gives strangers only what a link has to spare, since there were no relays.
- Relays, `crowd.json`, `readers.json` and the sieges were not run.
