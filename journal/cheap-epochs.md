# An end of an epoch that costs a moment

## The problem

Four liars may end eight epochs in a row, by asking to rejoin. Each end had every desk bundle again all that it held: about a second of a landrush, and the hedged copies too, on a road that was 71% full already. In the simulator 33% of claims had no answer, and the rest took 4 s.
[On separate machines](protocol-4-on-separate-machines.md) an honest leader fell 1.8 s after most ends, which is `Settle` and `Patience`.

## The options

| Design | Verdict |
|---|---|
| Fence the seat that rejoins, and end no epoch | Not built. An early endorsement that the seat has forgotten stays good for as long as its epoch does, and others can complete it later. So the signatures need a new epoch even if the log does not, and two epochs would overlap |
| A longer wait between rejoins | Not enough. One end in 35 s that holds claims up for 2 s is still 6% of them |
| A wider road | It shortens the backlog, but the burst still meets the links |
| **Keep the bundles, and repeat only the receipts** | Built |

A bundle is not signed, and the log knows it only by its key. So nothing ties it to an epoch but a number in its hash. The new term takes over the bundles that were on their way, stores them again, and gives them new receipts. It also keeps the windows, the gauge, and each lane's pace: before, each end gave the liars a fresh burst of a second.

## What it gains

`TestRushBesideLiarsWhoEndEpochs`, with only this change and [the smaller bundles](own-share.md), which that test does not weigh:

| | No answer | Slowest claim |
|---|--:|--:|
| Before | 33% | p99 of 4 s |
| After | 0 | 1.45 s |

## What it leaves

- A claim that meets an end still waits about 0.7 s longer: the last block is opened and its checkpoint certified before the next log begins.
- No update is endorsed early while an epoch closes.
- A peer that restarts across the end lacks the bundles. Their seat does not know that, so it bundles their writes again if nine have not marked them good within `BackupAfter`.
