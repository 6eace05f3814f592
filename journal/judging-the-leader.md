# Judging the leader against its peers

**The problem.** An operator complained if a report was not decided within 1.2 s. That has to allow for the slowest honest network, and a lying leader could use all of it on every block, for as long as it liked.

**The decision.** A report that nine operators have heard is owed, and the leader has 250 ms to show it in a block. The old rule stays as a backstop. The rules for votes, locks and openings are untouched, so the model of the log, in which an operator may leave a view at any time, still covers it.
A model of five designs had put this ahead of two rewrites as a DAG, which were slower beside liars. Its slack of 130 ms let liars depose up to three honest leaders on the real code, and 250 ms up to one.

## What each part gains

These are single runs of the simulator, with world-wide delays and 4,000 claims a second. The liars vote, so a claim's p99 is 0.6 s when their leader gains nothing. Each row takes one part out.

| Part | Attack | With it | Without it |
|---|---|---|---|
| The race | Every block is 550 ms late | The leader falls, and the p99 is 0.60 s | It stays |
| Blocks are passed on | 700 ms late to all but one operator | 0.61 s | 2.08 s |
| A block counts only with the leader's prepare | The same, and that one is not sent the prepare | 0.60 s | 2.22 s |
| Reports that bypass the leader are relayed at once | Four liars send theirs to everyone else | No complaint | A good leader is complained of |
| A new leader may use little of its credit at once | Four liars in a row open their views, and stall | 3.3 s | 4.4 s |

## What failed

**Passing blocks to everyone who has complained** broke `TestRushAfterAPause`. Five operators come back from a pause with a second's queue on their links, lose the race for that reason, and are then sent every block twelve times. That took the little that their links had to spare: 15 s after the pause the slowest claim still took 2.5 s, against 0.6 s before the change.
Passing for only 3 s had not helped an earlier draft. Nor did passing only by those who are content. What did was to ask only a peer *whose prepare came well before the leader's own copy*. An operator whose whole link is late sees no such peer, and asks nobody.

**A signature in every proposal** was the first way to let anyone pass a block on. It changed the layout of a stored opening, and cost a verification for each block. The leader's prepare is already in its batch, so only a block that is passed on carries it.

**Keeping the leader's batch** for that prepare let a liar pin 2,000 entries for each height, which `TestFloodsLeaveMemoryBounded` caught. Only the one member is kept.

**The damaged ledger was no bug.** With the race, `TestAttackOnReadsOfTheLedgerBesideTheCore` reported one. That test damages the ledger itself, and takes over the operator's turns so that it may stop. A turn that was already scheduled saw it stop first. The extra messages had only changed the run's random numbers. The script now waits for that turn, and passes with 20 seeds of 20.
Two more scripts turned out to rest on their seed: on the old code they failed with 11 and 13 of 30 others.

**Excusing a leader whose pipeline is full** was dropped on paper, since a liar can fill it with empty blocks. There is no race while the patience is doubled, which covers the honest case.

## On real processes

Three alternating runs of `bad-leader.json` at 0.08 of its load, on 32 shared cores, were too noisy to compare, and only their first 13 s were kept. In those, with the race and without it, nearly every claim was refused from the second second of the attack. The race does not help until [admission](admission.md) stops taking lateness for overload.
