# Split votes

The number that matters most is the p99 of a claim in a landrush, and in a landrush the p99 is always a contested name. So
this is the decision that sets it.

## The problem

Nine first votes cannot be the certificate: after a 5-4 split, four liars may have completed the five in secret. Hence two steps
(votes make a proof, endorsements make a certificate) and rounds. What is open is how the round after a split picks its record.

| Option | Cost of a split, network alone | |
|---|---|---|
| Order every write in a log | 544 / 595 ms (p50 / p99) with 4 silent, for *every* write | built and measured: [ordered-log.md](ordered-log.md) |
| A coordinator for each split | two more delays, and a timeout for each liar in turn. Three liars in a row have probability 1.4%, so they are the p99 | kept as the fallback, from round 2 |
| Everyone takes the round-0 vote of the highest-ranked operator *heard* | one more delay | the design that we started from |
| The same, among an agreed **panel** | one more delay | chosen |

The third works only if the honest operators heard the same votes. With four liars they need all nine of their own votes to
agree, so one liar that shows its vote to some, or shows it just too late for some, spoils the round whenever it ranks first or
tips the count. And everyone waits out the grace for the silent ones, in every race.

## The panel

Each batch header lists whom its signer finds silent, late or convicted. From those lists everyone computes the largest set of
nine or more with no complaint inside, and round 1 reads only that set's votes. A liar that wrongs even one honest operator is in
a dispute, and one of the two goes. Nobody waits for an operator outside the panel, and a round is left as soon as the missing
votes could not change the result. It serves progress only: no safety rule reads it.

Both were measured alternately on a quiet machine, at 0.3 of the landrush. Contested p99 in ms, medians of three, without and with the panel:

| Liars | 300 claimants | 3 claimants |
|---|---|---|
| the landrush's | 2,114 → 556 | 1,212 → 524 |
| four that withhold | 3,506 → 689 | 799 → 590 |
| four that equivocate | 1,436 → 379 | 758 → 451 |
| four that are slow | 520 → 554 | 1,032 → 639 |
| none | 329 → 329 | 436 → 434 |

The loser is [experiments/no-panel](../experiments/no-panel), with every run.

What it costs: liars can each take one honest operator off the panel by starting a dispute, which raises their share of true
races from 4 in 13 to at most 4 in 9. A claim that reached all the honest operators first still wins.

## Who is late

Figures are contested p99 in ms, on a shared Xeon at 0.15 of the landrush's rates, one run each.

1. *One missed grace is a complaint, for 10 s.* Fine when idle (497). At full load honest operators stumbled too, drew
   complaints, and a liar with fewer took their place: up to 426 of 20,000 races went to round 2, and the p99 was 963.
2. *Late in most of the last 32 samples, or missing altogether once.* The threshold came from the matrix: with all 13 honest, no
   operator is 100 ms behind the ninth vote for most cities, and one that adds 190 ms is. We began at 120 ms, and went to 150
   on seeing Sydney dropped under load with no liar about.
3. *At most four complaints*, the worst by a long average. A fifth must be a mistake about someone.
4. *A repeat offender stays out three times as long.* Each change of panel splits the races under way.

A liar can stay on the panel by being late just under half the time, so the lab's `slow` liar now does that. It moved the p99
from 505 to 614. That is the standing price: up to one grace, in the races where that liar ranks first.

## Wrong guesses

- We thought that round 2 was slow because operators with different panels picked different coordinators, and tried the
  lowest-ranked member instead of the highest. Traces showed that they agree again by then: round 2 costs 250 ms, and the long
  ones came from a starved machine. Reverted before it was committed.
- We expected 300 claimants to be the hard phase. Three claimants on 3,333 names a second are: 300 cost 13 signature checks at
  most, since a body is checked only if it came first or a round turns to it.
