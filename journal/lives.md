# A rejoin ends one seat's life

An operator that may have forgotten something used to ask for the end of the epoch. That was simple, and it stopped everybody: 0.4 to 0.7 s of claims, with updates waiting for the leader. Liars could ask too. Four rounds of cures followed: a ration, seconding to get round the ration, adjourned windows, and bundles that outlast an epoch. Four bugs stayed open, and [one of them](bugs/five-ends-at-once.md) had a proof that no ration could cure it.

The missing fact was *whose* word has ceased to count. A seat now has a **life**, and a rejoin ends only that. [The protocol](../docs/operator-protocol.md#lives) has the rules.

## Why it is safe

Any two nines share an honest seat. The task is to show that this seat does not say two conflicting things in two lives. Call the old life S, and the new one S′.

**Early certificates.** S endorsed an update on nine firsts, none of which knew of its end. Nine operators drained before the grant, so one honest T is in both nines. T's first came before it knew, or its report would show that. So T drained only when the slot was settled, and S′ begins from a checkpoint that has it. If T lost its memory in between, the same argument holds of T's own, earlier grant, since no first among the nine knew of that either. The same steps show that two rivals never both have nine firsts, which a rescue relies on.

**Good bits and shares.** The birth withdraws S's receipts from the open tallies, and no report of S follows it. What was due before the birth has been opened, since a later checkpoint is certified. A draw's window is the exception, so a wiped holder counts as a fault until the draw.

**Fresh reads.** S′ signs no statement before that checkpoint, which holds all that S endorsed. S folds nothing after the birth.

**The log.** S′ votes only above the birth, which is decided, and S never votes there. What is left of S is a leave with a low lock. Every later opening extends the birth, whose `next` voids that leave. The birth's committers may lose their disks in turn, so each new life takes its checkpoint's block for a lock.

## How it differs from the first design

A first design was model-checked and not built. Reading it against the code found four gaps.

| The first design | What went wrong | Now |
|---|---|---|
| An endorser stops counting a life's firsts once it has *heard* the request, and relies on hearing reports in order | A rescue sees nine loose reports, with no order. Liars could show it nine firsts for a rival of a saved update, and the plan would carry neither | Each report has its author's Lives, and one function judges nine firsts for operators and rescues alike |
| The old process is dead | A spare is started because the first machine is cut off. With epochs, that one could harm no write. With one log it would have been a fifth voter | No life votes for or folds a block that has outlived it, so a commit waits for its block |
| The grant comes first, and the operator then needs a block of its own decided before it votes | A slow operator that is needed later could never get that block, and a term would have needed a mute state | The birth comes before the grant. It is a constant, so an operator with no term and no disk can sign it |
| The lock is nine commits | A checkpoint has none, and peers that have restarted have none to send | A bare lock, which only holds its own leave back |

One idea failed on paper: let the request itself raise `next`. An operator that votes from its disk would then have its leave voided by a block that is prepared and not decided. It could not sign in the new life either, since it does not know whose request has won. With five such operators no view would open. So two steps are needed.

## What it gains

`bad-leader.json` at 5% of its load, with 13 operators on one quiet machine of 32 cores, three runs of each build in turn. Each build met its own liars: the old ones ended five epochs, and the new ones each ask for a life in every checkpoint.

    arklab bench workloads/bad-leader.json --wan wan.json --network packets --loss 0.1 --scale 0.05 --lanes 0.05 --floods 0.05

| In seconds | Before | With lives |
|---|---|---|
| First 15 s of attack: claims' p99 in the worst city without a liar | 2.9 to 3.2 | 2.2 to 2.6 |
| Updates' median and p99 there, in all cities | 0.96 to 0.97, and 2.4 to 2.5 | 0.48 to 0.49, and 1.8 |
| The rest: claims' p99 in that city, in the two runs of each where no leader fell | 2.0 and 2.1 | 1.7 |
| The same in all cities, for uncontested claims | 2.2 and 2.3 | 2.2 |
| Updates' median and p99 | 0.39, and 1.5 | **0.48**, and 1.6 |
| The run of each in which the four leaders fell late: claims' p99 | 5.1 | 4.4 |

The p99 of all cities is set by the clients that live beside a liar, and lives do nothing for those. The updates' median is probably worse because the liars' own firsts no longer count, so every update needs the farthest honest operator.

## What it costs

- **A rejoin takes two checkpoints**, where an end of an epoch forced one at once.
- **A drain waits for firsts, and not only for endorsements.** Liars can show an operator updates that nobody else sees, which it must then repair in its own lane. Beside two such liars among seven, a rejoin took 23 to 29 s in the simulator, since the repairs went in a random order among new ones. With the awaited ones first it takes 7.7 s. To wait only for those that could have had nine firsts is impossible beside four silent liars, who could be honest and have marked them all.
- **Two prepares from different lives are no evidence**, so a lying leader can avoid public conviction. Operators depose it all the same.
- **The old rules stay in `legacy.go`**, since an upgraded operator folds its last blocks again and must reach the checkpoints that it has signed.

## What the checks found

The model holds with the rules above, and breaks without each of its 23. The simulator's storms now start a spare beside a running operator, and have liars make up requests, births and Lives. They found two bugs in the first build. A birth let a seat's receipt be counted again at the bundle's own seat, and 17 of those overran an array. And an operator that began its new life read its frames again without the one that it was filling, so that it could come to hold two rivals as first. A scripted attack found a third: a window stopped waiting for a stalled rejoin once the honest claimant had given up.

## The gaps in the checks

A tester, a model, read the tests that this change removed, and found five gaps. Another has closed them.

| The gap | Now |
|---|---|
| The referee saw only the consequences of a grant | It [demands](../internal/lab/sim/grants.go) that the granting checkpoint has settled all that the seat's earlier lives ever endorse, and all that anybody had endorsed or shown when the life was asked for |
| No test carried a window that protocol 4 had adjourned over an epoch's end | A scenario starts from disks that 95d457b7 left in such a window. It catches two mutations. No operator in it leaps beyond that end |
| No mutation failed `TestLaggardsAreNotLedBackToAnEarlierLife`, or guarded the pacing of recaps across terms | That test could not fail: its bait had gained pages that nobody served, so no laggard took it. It now demands that one does. Each has a mutation, of which the first takes out two guards |
| Two scenarios did not check that a liar had rejoined, and the lab's liars never completed a rejoin | Both check that the log has each liar's birth. The aim `rejoin` is granted life after life. `delay`, `freeze` and `steal` still only ask, so their figures can be compared with earlier ones |
| Two processes with one key were hardly simulated beside a full set of liars | `TestKeysThatRunTwiceBesideAllTheLiarsHarmNoWrite` has 80 such storms |
