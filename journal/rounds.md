# Rounds without a panel

## The problem

The [panel](split-votes.md) made round 1 quick by agreeing on whose votes to wait for. It was built from complaints, so liars could steer it: four false complaints won them nearly every race, and bait
made the honest blame each other in every slot. A model of one slot, with a gang that searches for its best plan, gave it a p99 of 25 s under attack.

## The rule

With one valid record there are no rounds and no timers. Rivals get three rounds in which all vote for the record with the highest-ranked round-0 vote, its *credential*, and then coordinators in turn.
Nothing is carried from one slot to another but what an operator can see for itself: who is silent, and who is convicted. The lock rule is Tendermint's (Buchman, Kwon and Milosevic, 2018), as before.

The model had every vote carry its credential, and locked operators send their proof to all. We did not build that. A credential is about 450 bytes and a proof 3 kB, to 12 peers from each of 13 operators:
by calculation 70 kB for each round of a race, ten times our aim for a whole write. **They go only to a peer that votes against the favourite.** The nearest operator that holds the better credential usually
hears the dissent before the dissenter has its ninth vote. Likewise a second record is not named in every vote, but asked of whoever has left round 0.

In the full landrush on separate machines, with the lab's four stock liars, 96% of slots were decided in round 0, 3.8% in round 1, 0.25% in rounds 2 and 3, and 7 of 611,000 by a coordinator (254808e).
A race of three ends about 100 ms later than a lone claim at the median, and 300 ms later at p99.

## What the model had not shown

| Found by | What | Now |
|---|---|---|
| thinking about a change of roster | A quorum is all of one roster, and a slot with one record has no later round to try again in | Operators say their current entries again under the new header |
| thinking about liars' endorsements | An operator that is shown a certificate first would never vote, and the others may need it | It still votes and endorses in round 0 |
| seed 1815 | An operator left round 0 on a liar's private rival and then restarted, so it had no second record to show. The name froze | A slot that is long overdue follows without one |
| seed 122155 | Liars that pose as far ahead keep the rounds turning, so the slot never looked stalled | A race is repaired after 4 s anyway |
| the gang | Asking all for the certificate after five endorsements is a storm that liars can start in every race | Two are asked at a time: see [lanes](lanes.md) |

## What it costs

On the same machines, once the old design had got over the bell, it decided three-way races with a p99 of 700 ms. This one takes 1,000 to 1,300 ms beyond the claimant's wait of 650.

## The tail of a race

At a tenth of `crowd.json` there are 100 races of 300 claimants, so the slowest race is the headline, and one took 3 s. We logged every round of each slow race, on separate machines with the stock liars.
Each row is one run of about 2,000 races, with a wait of 650 ms.

| | Decided in round 3 | By a coordinator | Slowest, ms |
|---|--:|--:|--:|
| A round is hopeless without the absent too (34121d8), of 1,185 races | 14 | 4 | 3,475 |
| The convicted complete no proof (78a8706) | 37 | 12 | 4,796 |
| After a split round, persuade all at once and wait to be persuaded (48ebd06), of 1,861 | **7** | **1** | 2,028 |

1. **Waiting for the absent.** With only nine voters, a round that split 7 to 2 waited 200 ms for votes that would never come. Ending it at once took about 100 ms off a typical race.
2. **Convicted operators still split the honest.** Their votes completed a proof for one half only, round after round. In a race they now make no proof. By itself this did not shorten the tail, though fewer operators had to ask for certificates.
3. **The first change had made rounds too quick.** A hopeless round took one way's delay, and persuasion takes a round trip, so rounds 1 to 3 were used up before the credential came. And a dissent that came after its round was never answered.
   Now whoever finds a round hopeless shows its credential to all who have not voted with it, and whoever may be the one in the wrong waits for that.

The p99 barely moved (1,480 to 1,640 ms in all three), since it is set by races whose first-ranked operator is a slow liar. Those need round 2.
