# Determined liars

This is about the first two cores. The moves that it names are gone: see [the liars of the third](third-liars.md).

The [first liars](liars.md) lie in every role, but most are convicted within a second and are then only silent, and each tries 20 thefts a
second. A review of 05ae98e showed that liars who want something can freeze a name, stall every write and steal claims, and leave no
evidence. A benchmark without them would steer the redesign by the wrong numbers. So `internal/lab/gang` has five behaviours that are
named by their aim. This page is their result against the first protocol: [the baseline](before-the-redesign.md) that the next must beat.
[The round against lanes](#the-round-against-lanes), and [the one after it](#the-round-against-juniors-pledges-and-the-throttle), are about the protocol that replaced it; the sections before that describe the gang as it then was.
[Lanes](lanes.md#where-it-stands) has the results since the mends.

## A frame that stays, and tactics that do not

| Option | |
|---|---|
| More bits in package `liar` | It rewrites single messages. These attacks need connections, timers and a plan for each slot |
| A separate attacker that holds the seats' keys | It would have to follow the protocol by itself, to be honest before `from_s` and after `until_s` |
| **A second wrapper, around the first** | Chosen. The honest code inside keeps up for free, and old and new behaviours can be mixed |

- **One voice.** From the start of an attack the seat's batches are signed anew, and all peers get the same. Each slot has one speaker, the
  gang or the honest code inside, whichever came first. So no tactic has to think about evidence in the slots that it takes. The test holds all
  that reaches the honest operators against all that has before. It found evidence when we let both speak, and when junk votes shared a round.
- **No channel between the members.** All derive the same targets and outcasts from the list of liars and the distances, and sign the same claims.
- **Streams.** A flood sends a volley every 100 ms, while fewer than 10 are unread. There is no limit on attempts, but a volley has a size: what
  the tactic needs, or the operator's default budget. An attacker that ran flat out on the honest operators' own cores would measure the machine.
- **The fewest targets.** When four liars do not help, every honest operator is needed, so one target is enough. A mob alone then went for all 13. It now goes for five, so its later figures may flatter.

| Aim | How, against this protocol |
|---|---|
| `delay` | Helps with nothing, but is heard at once in round 1,000,000 of every slot, which starts the timers. False complaints keep it on the panel, and two baited claims a second make the honest blame each other. Its mirrors answer after 450 ms |
| `freeze` | Makes the target's lane for suspects grow without end, and keeps a bad record waiting there in each victim's next slot. It votes with the other eight, who lock on an update that never gets a certificate, so lookups fail too |
| `exhaust` | The mob holds the target's 24,000 slots for clients, and its connections. The seats send 4 kB records that pass every bound, and batches whose every entry the target's loop must verify as a possible clash |
| `steal` | Complaints shrink the panel to the gang and five more. The mob holds the target's slots, so it refuses the owner and votes for the gang's copy, which then has five of nine |
| `rig` | The same, for the friend's claim |

## The baseline

One machine, shared with other work: 16 CPUs of an AMD EPYC, with `--wan wan.json --network packets --loss 0.1` under BBR, `--scale 0.02`,
13 clients and 64 mob addresses. Each figure is of **one run**. The attack runs had 16 CPUs set aside for them, and kept 13 to 15 busy. The
controls, `--liar none`, shared theirs with a heavy load, so their latencies are too high; the first phase of each attack run is the better
comparison. The reports are in [reports/baseline](reports/baseline), without their series and histograms.

**`siege.json` at 00bde47**, with a `replace-key` of liar 10 added at 30 s. The attack covers phases 2 and 3.

| | Control | Siege |
|---|---|---|
| Claims with an outcome | all 12,800 | 2 of 12,800 |
| Updates with an outcome | all 1,600 | 1 of 1,600 |
| Lookups of the 16 victims refused | 0 of 26,558 | 22,022 of 27,357 |
| Uncontested claims that went, much later, to the rivals that `delay` votes for | 0 | 301 |
| The change of roster | 1.5 s | given up after 169 s |
| The largest honest operator | 316 MiB | 2,638 MiB |
| Final lookups refused, after the attack | 0 | 507, of which 62 were of saved names |

**`heist.json` at 00bde47.**

| | Control | Heist, before the attack | Heist |
|---|---|---|---|
| Uncontested claims stolen | 0 of 9,000 | | 3,863 of 8,000 (48%) |
| Races of three won by the friend | not counted | 76 of 200 (38%) | 1,033 of 1,200 (86%) |
| Races of 300 won by the friend | not counted | | 1 of 4 |
| p99 of uncontested claims, in phase 2 | 1,040 ms | 336 ms, in phase 1 | 21,758 ms |

**One aim at a time, at 1dda100**, under the load of the siege's first phase. Each run had 5 calm seconds, the attack until its `until_s`, and
10 or 15 s more.

| | During the attack | After it |
|---|---|---|
| `freeze`, 25 s | 9 of 12 updates of victims had no outcome, and the rest took up to 21 s; 3,905 of their 8,515 lookups were refused. All claims went through, the uncontested with a p99 of 352 ms. A change of roster took 18 s, and ended only after the attack | 71% of the victims' lookups were still refused. The newcomer had not recovered after 64 s |
| `delay`, 20 s | the p99 was 15 to 18 s in every class of write, in rounds up to 16 | uncontested claims and updates were back under 430 ms |
| `exhaust` by the mob alone, 20 s, at five operators | nothing was refused, and the p99 of claims was 4.6 s. The load was short of CPU | 1.3 s |

In no run was there evidence against a liar, a second certificate, an unsigned change, a stale read or a lost write. The siege and the freeze
fail the benchmark all the same: saved names that cannot be read at the end are *unconfirmed*.

## Where this falls short of the review

- **Theft is 48%, and the review had 257 of 258.** The review stole 20 names a second, and this gang goes for all. In runs with a log of the
  panel, on busy cores, the target was found late, which costs it its place there for 10 s and then ever longer; meanwhile a theft only drags the claim. We
  think that is the cause here too, and have not shown it. A run of 23 s at 6bf93f1 and `--scale 0.05` stole 4,159 of 5,000 and won 595 of 600 races.
  A gentler flood, or two targets, might do better.
- **The mob alone at first had nothing refused**, where the review's refused 597 of 600 writes. It had gone for only five operators, and the other eight passed the
  records on. Since 27af11b it goes for all. Then 38% of uncontested claims were refused during the 20 s, and 80% in the 15 s after it had left, with
  52% of updates. That run was short of CPU throughout: 13 clogged lanes are too much for 16 CPUs.
- `freeze` by a single liar was not measured, nor was any attack with shards or on separate machines.

## What we got wrong

- **The first freeze let a change of roster through in 1.3 s.** The honest code inside a liar heard eight endorsements, added its own, which never
  left, and so had a certificate. It then announced the new roster to all. The update is now kept from that code until the honest have a quorum of their own.
- **Stuffing stopped at 1,500 slots of 24,000, and no test noticed.** Its records had no valid signature, since a bad name used to be found first. When
  that order changed, the senders became suspects. They now sign, and a test holds them to it. The tests show that a tactic acts, and on purpose not that
  it wins, so **after a change of protocol, check by hand that each tactic still does what its comment says.**
- We first had the thieves speak a round ahead, as `delay` does, and cast out the last seats of the roster. Both may make the honest blame each other,
  which a thief does not want. We changed them together, and did not measure either alone.

## The round against lanes

The tactics were written again by someone who had not written the new core, from reading it. An aim is now a list of *moves*, and each can be
played alone, as in `exhaust:grind`. With all of them at once the registry only collapsed, which says nothing about what to mend.

**The frame became simpler.** Only entries of one incarnation are evidence, and a seat may claim a new one at will. So the gang speaks under
incarnations of its own, the honest code inside is silenced, and nothing has to track who spoke in which slot. We first signed that code's batches
again after the attack. It then could not count its own votes, and a quorum that needed the seat never formed. Now it is shown a later header, and rejoins.

| Move | What it does | The review's attack |
|---|---|---|
| `silence` | takes notices and records without a word, answers no bundle, says that it is ahead, and sits out its turns as a coordinator, of checkpoints too. It never agrees to close a roster | |
| `hush` | has its own lane shut at five operators, by a bad signature. Its bundles are then private, and hold a client's backups for 500 ms. It does so for one write in five, or clients would turn from it | 1 |
| `pin`, `lure`, `omit` | bad records in the victims' next slots; votes that make one operator endorse early; answers without the victims | 1, 2 |
| `hoard` | valid claims up to its budget, to one operator alone, who must then bundle them all again | 3 |
| `echo` | private copies of every honest bundle, on which honest operators make runs that the others cannot read | 4 |
| `drag`, `split` | is in a far round of every slot; where it ranks first, shows two credentials, under a new incarnation every 30 ms | 4 |
| `befriend` | knows the friend's notice, and reveals its claim as soon as that has the lead | 5 |
| `rival` | gives notice of its own claim on seeing one, and stands for it in every round | 6 |
| `land`, `herald` | the mob's valid claims at every desk; notices of nothing | 7, 9 |
| `grind` | full batches of runs, of 4.5 kB each, on slots that can be neither checked nor refused | 8 |
| `jam`, `watch`, `ask`, `squat` | forgeries from addresses that leave until their fines are forgotten; watches; lookups; connections | 9 |
| `foretell`, `muddle`, `dawdle` | false flags on guessable names; an exception for every name; answers after 450 ms | |

### Each move, against the core as first written

16 CPUs of an AMD EPYC, set aside on a machine whose load was 70 to 110. `--wan wan.json --network packets --loss 0.1` under BBR, the
siege's first phase at `--scale 0.05`, 12 s of attack. At 0.25 these CPUs gave lookups a p99 of 2.3 s with no liars at all, and at 0.1 one of 1.3 s with
four silent. Each row is **one run**, and gives p99 in ms. The attackers share the operators' CPUs.

| With the core of 28e92ae to 346d076, when a claimant waited 1,300 ms | Lone claim | Contested | Update | Lookup | MiB | |
|---|--:|--:|--:|--:|--:|---|
| `silence` | 2,179 | 2,605 | 958 | 518 | 291 | the control |
| `grind`, then in one round | **28,442** | **27,656** | **25,427** | 493 | 291 | 39 unresolved |
| `hoard` | **10,878** | 8,290 | **4,947** | **1,003** | **1,604** | still slow 8 s later |
| `echo` | **3,489** | 3,817 | 1,875 | **864** | 434 | |
| `watch` | 2,850 | 3,014 | 1,433 | 348 | **698** | |
| `jam` | 2,195 | 2,867 | 897 | 344 | 324 | |
| `split` | 2,129 | 6,422 | 790 | 350 | 290 | up to round 8 |
| `drag` | 2,113 | 4,882 | 790 | 325 | 291 | up to round 6 |
| `muddle` | 2,007 | 2,506 | 737 | 505 | 290 | |
| all of `freeze` | 2,228 | 2,670 | 958 | 581 | 295 | victims: updates 956, lookups 741 |
| all of `delay` | **4,521** | **11,534** | **2,621** | **1,114** | 414 | up to round 10 |
| `steal` and `rig` | 8,912 | 9,240 | 11,862 | 1,368 | 443 | **2,450 names stolen**, 593 of 600 races |
| **With a notice's lead, and a wait of 650 ms** | | | | | | |
| `befriend` | 1,523 | 1,589 | 815 | 305 | 294 | **579 of 600 races** |
| `steal` without `grind` | 2,539 | 6,291 | 1,679 | 593 | 651 | **2 of 3,000 stolen** |
| `foretell` | 1,433 | 2,572 | 749 | 284 | 291 | |
| `land`, by the mob alone | **6,356** | 6,225 | **4,014** | **2,007** | **792** | **18% of lone claims refused** |

The causes below are from reading the code, and were not profiled.

- **An entry in a run was priced at 0.05 µs,** and could be made to cost far more. With four silent, one halted loop halts every write.
- **One late operator cost claimants their names.** A claim with eight votes and no proof lost to the rival once that was ripe.
- **Whoever revealed at the lead beat all who waited longer,** and would need no liar for that.
- **A lane's budget did not bound what an operator held,** since a claim that only one operator has voted for can never be dropped.

### In full, at 28ad972

Both workloads failed, at `--scale 0.05`. The siege and the control have a `replace-key` of seat 10 added at 30 s. The figures are of the second phase, but for the last four rows.
The reports are in [reports/baseline](reports/baseline).

| | No liars | `siege.json` | `heist.json` |
|---|---|---|---|
| Lone claims with an outcome, of 15,000 | all, p99 1,028 ms | 6 | 13,157 |
| Updates with an outcome, of about 3,000 | all, p99 360 ms | 29 | 36 |
| Lookups refused, of 300,000 | 0 | 6,341 | 26,618 |
| Races won by the friend | not counted | not counted | 3,000 of 3,000 |
| Lone claims stolen, of 22,500 | 0 | 0 | 18,781 |
| The change of roster | 1.2 s | given up after 174 s | |
| The largest honest operator | 332 MiB | 2,323 MiB | 917 MiB |
| Saved names that could not be read at the end | 0 | 70 | 2,545 |

In no run was there evidence against a liar, a second certificate, an unsigned change or a stale read. Whether the names that could not be read were
behind a backlog or stuck for good was not shown. A seat that is rejoining stays silent until such a backlog is in a checkpoint.

### Against a first draft of the mends

The draft passed over entries that are no news, charged a peer for the time that its messages took, kept a late rival from ripening by time alone, and shut a lane whose slots
nobody else votes in. `grind` was then made to vote in ever later rounds. Single runs again, of 10 or 12 s:

- `grind` alone no longer won (updates 692 ms), `befriend` fell to 371 of 500 races, and `delay` kept within the limits but for lookups, at 708 ms.
- `hoard` still gave updates 3,211 ms, and twice the memory. The whole siege gave them 16,711 ms, left a quarter of the lone claims without an outcome, and took 1,519 MiB.
- **Names were still stolen:** 1,749 and 17 in two runs of `steal` with `rig`, and 206 by `steal`. Three smaller sets of its moves stole none. We think that one honest operator
  that lacks the owner's claim votes for the rival, which with the liars is the word of five. That was not shown.

### After the mends

[Lanes](lanes.md#what-the-gang-then-won-with) and [notices](notices.md#three-wrong-guesses) have each cure, and single runs on separate machines, with a mob of four addresses. There no lone claim of 125,000 was
stolen, the friend won 82% of three-way races, and the siege still missed its limits by far. [The siege](siege.md#where-it-stands) has later runs with 64 addresses, on one machine too.

Not measured: one liar alone, shards, theft without loss, and names noticed in advance. A mob that has no lying operator runs in the load's
process. With all of `exhaust` it took 5 cores and 3.9 GB there, so that run says little, and is left out.

## The round against juniors, pledges and the throttle

Someone who had not written those read the core at 2d9c7f3, and the throttle as it landed. **Seven attacks won and were cured, each with a test that failed first. Two more were not cured in this round**, and one of those stopped the registry.
So the round did not come up empty, and the next must begin afresh.

*Here* is 16 shared vCPUs of an AMD EPYC, with emulated delays and no loss, at `--scale 0.02`. *Apart* is 13 machines of 4 cores in 8 sites, with 0.1% loss and packets of 60 kB, at 0.25. Every figure is of one run, with 12 to 15 s of attack.

### What won

| Attack | Cause | Cure | Test |
|---|---|---|---|
| `freeze:strand`: 250 valid claims a second at each seat, and false pledges of rivals at seven operators | Those held back their votes, so the ninth took an **honest lane for lonely**, and dropped its bundles. With four silent, that seat's window never opened | Whoever holds a claim back *mentions* its bundle | `TestAttackByStrandingAnHonestSeat` |
| One claim, whose notice a liar gives to one seat alone, and a false pledge at the rest | They waited 4 D, and forgot the claim after D + 3 s, each time that it came. **The slot stayed open**, which stops the trimming of the log and the closing of a roster | A claim is kept while it waits to ripen | `TestAttackByPledgingForEver` |
| `exhaust:abet`: `hoard`, with the liars' votes | The bounds on private claims asked for five voters, and four liars and the target are five | A second bound asks for nine | `TestTheLiarsOwnVotesDoNotLiftTheBoundOnPrivateClaims` |
| A thief's short lane, at an operator that is behind | The claim waited to be opened for longer than its pledge held | That wait stretches the thief's too | `TestAThiefDoesNotOvertakeAClaimThatWaitsToBeOpened` |
| A mob's notices of nothing, after any overload | They kept the throttle shut, and a newcomer waited behind 32 of each address | One notice a turn, and the throttle opens once no claim waits | `TestNoticesOfNothingDoNotKeepTheThrottleShut`, `TestAModestNoticePassesAMobsWhileTheThrottleIsShut` |
| A mob's claims without notices | Their flags took the whole budget for notices | They may take half | `TestClaimsWithoutNoticesLeaveRoomForOthersNotices` |
| One large junior claim, beside a backlog | It needs fifty turns, and its wait was taken for a sign that nobody has room | Only a small claim is such a sign | `TestOneLargeClaimDoesNotMakeASeatRefuseEveryonesNotices` |

| p99, and the largest operator | Before the cures (ba69ef8 here, c11feeb apart) | After (about ae39411) |
|---|---|---|
| `strand`, here | lone claims 11.7 s, **41% refused**; updates 4.4 s | 1.2 s, none refused; 0.55 s |
| `strand`, apart | 21.8 s, **66% refused**; updates 15.6 s (only 7 of the load's 13 parts reported) | 1.3 s, none refused; 0.62 s |
| `abet`, here | 697 and 772 MiB, where silence costs 230 | **514 MiB**, which is still over the limit of 1.5 times |

Another run of `abet` after the cure collapsed, to 29 s and 1,356 MiB. The machine's load was over 700 and the p99 was 3.3 s before the attack began, so we blame the machine, and have not shown that.

The options for `strand` were to count a slot as lonely only after the longest hold, which would give `hoard` 20 s; to keep pledged records and check them, which costs memory for every pledge; and the mention. That is a run which
selects nothing, so it needed no new message.

**Not cured in this round.**

- **`exhaust:flatter` answers every bundle, and votes on none.** All earlier liars answered nothing, which made each window wait for all nine honest, and so hid the weakness. Every brake in the core reads the window's lateness, which now
  needs only four honest peers. Apart, with the rest of the siege, **the registry collapsed**: one operator had 45,000 slots open and decided about 100 a second, and no checkpoint was made in the
  last 14 s. With `steal` and `land` checkpoints stopped likewise. Neither run got as far as a report, so thefts were not counted. No count of what peers *say* can be trusted here, since five quick operators and the liars are nine. Only whether slots get decided can.
- **`exhaust:bank`** has the liars pass on the mob's notices, so that the throttle, which its backlog shuts, holds back only the honest. That is from reading, and was not measured.

[The siege](siege.md#liars-who-answer) has what was then done about both. They, with `strand`, `abet` and `glut`, are played only when named, so **`siege.json` as it stands is not the strongest attack known.**

### Names that can be guessed

| The gang's share of races of three | `steal:guess`: its notice comes early | `steal:corner`: it flags the name too |
|---|--:|--:|
| Apart, 5 seats, of 3,000 | 66% | |
| Apart, 13 seats, of 3,000 | 75% | 95% |
| Here, 5 seats, of 300 | 45% | 77% |

The model had 78% for a rival that is noticed in advance. Here the gang may have been slow, or short of notices for the first races; we did not find out why it won less.

### What failed

- **`exhaust:glut`**, the liars' whole budgets of valid claims to all: apart, lone claims took 1.45 s and updates 0.78 s. But operators took 700 to 760 MiB, twice the usual, and the junk stays in the ledger.
- By reading only: getting an honest lane barred, since no honest operator names what it has not seen valid; spending an honest seat's budget on its old bundles; holding up an unguessable claim by a pledge, which needs an elder notice of
  the same name; freezing a slot by splitting the honest over two juniors, since the smaller side always has five against it; and making a claim junior at its own seat.
- Not tried: liars that steer clients by refusing or answering late, and sending each operator a different burst, which five runs make all the others take as a debt.

### The review's nine attacks, as they would now be made

| Attack | Its form now | What shows it failing |
|---|---|---|
| 1. Freeze a name | `freeze:pin`, `hush`, `lure` | `TestALiarsQueueOfChecksHoldsUpNobodyElse`, `TestOneLiarCannotStuffASlot`, `TestForgersKeepNobodyFromASlotOrFromTheSeat`, `TestAttackOnTheBackups` |
| 2. Freeze the roster | the same, in its slot | `TestAttackOnAChangeOfRoster`, which is new; `TestEntriesAndDossiersOpenNoSlot`, `TestAttackByPledgingForEver` |
| 3. Exhaust memory | `hoard`, `abet`, `glut` | `TestFloodsLeaveMemoryBounded`, `TestALiarCanLeaveAnOperatorWithOnlySoManyPrivateClaims`. It is bounded, **but not within 1.5 times** |
| 4. Drag every write | `drag`, `split`, `echo` | `TestFourCannotDragItIntoALaterRound`, `TestOneRecordNeverLeavesRoundZero` |
| 5. Win races | `befriend`, `guess`, `corner` | There are no complaints to forge: `TestEveryOperatorRanksFirstAsOften`. **The gang still wins most small races** |
| 6. Steal lone claims | `rival`, with a mob | `TestAttackOnALoneClaim` and its two variants, `TestNoWaitLetsAThiefsClaimIn`, `TestAPledgeKeepsAThiefWaiting` |
| 7. Start the shedding | `strand`, `bank` | `TestLiarsCannotCongestASeat`, `TestAttackByStrandingAnHonestSeat`; nothing for `bank` |
| 8. Halt the loop | `grind`, `flatter` | `TestThoseWhoFillTheLoopAreTheOnesWhoWait`, `TestAConvictedOperatorIsNotAccusedAgain`; **`flatter` still makes claims take 24 s** |
| 9. Refuse all writes, with no operator | `land`, `herald`, `jam`, `squat` | `TestAFloodIsRefusedAtItsOwnCost`, `TestGreedySourcesLeaveRoomForAModestOne`, `TestAMobCannotKeepANewcomerOutForLong`, and the last three rows of what won |
