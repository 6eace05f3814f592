# The siege, one move at a time

## The problem

After the redesign, `siege.json` took updates to 12 s at p99, and left a tenth of the claims without an outcome ([lanes](lanes.md#where-it-stands)). We had guessed at the queue of repairs. That was one cause of nine, and
not a large one.

## The machines

Thirteen operators on 4 virtual cores each, and thirteen machines of 2 cores for the load, in 8 sites with the round trips of `wan.json` averaged between them. BBR, 0.1% loss, and packets of 60 kB, which flatter TCP.
The traffic goes through a tunnel that runs on those same cores, and an operator never got more than about 2.7 of them. Every client and each of the mob's 64 addresses met the default limits (`--stated-addresses`).
The workloads ran at a quarter, with 100,000 names and 15 s of attack, which is not scaled. So the attack's first seconds weigh four times as much in a p99 as they would in the workload's 60. All are single runs; the last ones' reports are in [reports/redesign](reports/redesign), without their histograms.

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
| Votes and updates queued behind claims | updates as slow as claims | The intake: claims wait in a queue for each seat, and all else passes them |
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
| **Notices throttled to the claims that get through** | 13,000 to 23,000 | still swinging 6 s later |

An on-off gate cannot work, since a claim comes 650 ms after its notice: each time it opens, seconds of work get in. The throttle made the siege worse at first, with 19% of claims refused, because a mob that skips notices kept
the queue long and so shut the throttle on everyone else. A junior claim now takes six of its source's turns.

## Liars who answer

All of the above leaned on one sign, the ninth answer to a bundle. Silent liars make that the slowest honest operator's. [An attacker](determined-liars.md#the-round-against-juniors-pledges-and-the-throttle) had the liars
answer everything and vote on nothing (`flatter`), and the seats ran at the pace of the five quickest until checkpoints stopped. Only a certificate cannot be faked, so the question was whom to slow down when certificates are late.

| Option | Result |
|---|---|
| A peer pauses a lane whose slots are slow to reach a quorum (ca7886d) | Lanes stalled: each operator waited for slots that the others would not open |
| Narrow the whole seat's window | Not built. A mob can make its own claims slow, and would so shut out everyone |
| **Limit each source whose claims are late** (flights.go), and repair less while many slots are overdue | Checkpoints go on, and the registry recovers. Beside `steal` and the mob, 0 of 25,000 were stolen, and lone claims took 3,146 ms. The whole siege with it still takes them to 24 s |

`bank`, in which the liars pass on the mob's notices, gave lone claims 2,687 ms with none refused, once no backed-up source could shut the throttle.

## Readers against writes

The whole siege still began with a stall of some 5 s at its target, after which a fifth of the claims were refused. Without `exhaust:ask` it did not (updates 1,475 and 2,245 ms), and without `squat` it did (3,031).
The mob's lookups were within the bound on the operator's own mirror, but that bound is for a calm day.

| The operator's own mirror | Updates, p99 in each run | Lone claims refused |
|---|---|---|
| As it was: 25,000 lookups a second for each core | 2,785; 10,486 | 17%; 29% |
| With a fifth of the burst | 1,401; 6,095 | 0.4%; 25% |
| 8,000 a second, always | 1,876; 1,810 | 0.6%; 5% |
| **A quarter, for a second after the operator has been behind** (6d07ce1) | 1,630; 1,720; 1,917 | 3%; 1%; 7% |

The third does as well as the last, but would refuse an honest crowd on a calm day. The last will refuse some of that crowd in an overload, which we have not measured.

## Where it stands

The p99 during the attack, in ms. *Apart* is [the machines above](#the-machines). *Together* is one machine of 32 EPYC vCPUs with `--network packets --loss 0.1`, also at a quarter, and 22 s of attack. There the run without liars
already kept 26 of the vCPUs busy, and the attackers' own work had to fit in too.

| | Lone claims | Refused | Contested | Updates | Victims' updates | Lookups |
|---|--:|--:|--:|--:|--:|--:|
| The aim | 3,300 | 0.1% | 10,000 | 2,000 | 2,000 | 600 |
| Apart, 6d07ce1 | 6,160 | 3% | 10,879 | 1,630 | 1,734 | 549 |
| again | 4,850 | 1% | 8,094 | 1,720 | 1,699 | 713 |
| again | 4,620 | 7% | 7,406 | 1,917 | 1,873 | 688 |
| with `flatter` (12 of the load's 13 parts) | 23,724 | 4%, and 0.2% unresolved | 25,821 | 3,146 | 5,657 | 1,057 |
| Together, 4fececd, no liars | 991 | none | | 335 | | 286 |
| Together, the siege | 28,700 | 39%, and 9% unresolved | | 9,700 | 9,200 | 1,700 |
| again, with a change of roster, which took 3.1 s | 27,500 | 30% | | 7,200 | | |
| Together, the mob alone | | | | 1,007 | | 1,761 |

- **Owners keep their limit where operators have cores of their own. New claims do not**, and nothing does on one full machine.
- The largest honest operator took 890 MB together, against 372 without liars: 2.4 times, where the aim is 1.5. Its CPU rose only 1.2 times, since there was no more.
- In the 6 s after the attack, apart, 3 to 9% of lone claims were still refused, and in one run lookups took 1,663 ms. The aim is 5 s.
- With the mob alone the load ran out of sockets and sent late, so that row blames the operators for too much.
- An honest crowd at 55,000 claims a second saw 45% of them through, but updates took 2.0 s and lookups 1.4 to 1.6 s, and 17 to 27% were refused for 6 to 8 s afterwards. Clients ask again when a notice is refused, which makes three or four notices of each.
- After 5 operators were paused for 5 s, the limits held again in 5 or 6 s, and not in 3.

### After counting by the bundle

Once [a write cost the loop less](cost-of-a-write.md#counting-by-the-bundle) and [races ended sooner](rounds.md#the-tail-of-a-race), we ran it again. Apart, operators now had 6 cores and not 4, so that row's gain is not all the code's.

| | Lone claims | Refused | Contested | Updates | Lookups |
|---|--:|--:|--:|--:|--:|
| Apart, 36389bf | 2,703 | none; 3% after the attack | 7,111 | 1,090 | 453 |
| Together, c7b1b8c, three runs | 6,300; 7,000; 19,700 | 14 to 46% | | 1,982; 1,663; 2,654 | 729 to 1,523 |
| Together, c77dad5, on a busy host | 26,600 | 77% | | 15,000 | |

Together the largest honest operator took 742 to 832 MiB, a little over twice its 360 without liars. The bottleneck there is the machine: the attackers' own work, and the valid junk that every operator must certify, have 6 spare vCPUs between them.

### A mob alone

In one process with the load, the mob took all the sockets, and owners' updates seemed to take 4.7 s. So we gave it a process of its own (`--genesis`, `--start-at`), which rules out `--network packets`. This is the siege's load at a quarter,
with emulated delays on 32 EPYC vCPUs, no liar, and `delay`, `freeze` and `exhaust` from 64 addresses for 17 s. The runs alternate between c77dad5 and ed26652. Nothing was refused or unresolved.

| | Before the attack | During it, each run |
|---|--:|---|
| Updates | 330 to 338 | 383, 573, 524, 487, 467, 426 |
| Lookups | 281 to 287 | 293, 338, 360, 317, 336, 303 |
| Lone claims | 836 to 852 | 889, 1,090, 1,024, 991, 967, 934 |

The largest operator took 561 to 661 MiB, against about 360 with no mob. The mob attacks only 5 of the 13, and has under 19,000 sockets.

**What to try next.** Under `flatter` the slowest honest operators still fall behind, since no seat hears of them until its claims are 900 ms late. A Pulse could say how far behind its sender is, and a seat could heed
the fifth worst; but four liars and one honest operator would then set the pace. And a mob's valid claims are real work that nobody can tell from a landrush, so its 64 addresses get 64 shares.
