# Endorsing updates by bundle

**The problem.** A count of messages by type showed that an update cost 14.9 kB between operators, and that 10.6 kB of it were early endorsements: an entry of 67 bytes, from each of 13 operators to 12 others.
A profile showed 44 µs of the core's single thread for each update, of which 16 were walks of the ledger's tree and 10 were counting votes. The goals were 5 kB, and about 10 µs.

**The decision.** What is signed has not changed. A batch leaves its early entries out, and names them by bundle, with the roots of the subtrees that they fill. [The protocol](../docs/operator-protocol.md#fast-path) has the rule.
The bytes met their goal. The loop came down by half, to twice its goal.

## The designs

Only the last was built. The figures for the others are worked out, for bundles of 30 updates, which is what 20,000 a second give.

| Design | Bytes of endorsements for an update | Verifiers | Against it |
|---|--:|---|---|
| Sign a bundle's list with a bitmap | 200 | A third form of certificate, in four programs | Endorsements of two rivals no longer differ only in their digests, so evidence needs a new form too |
| Sign the list of what is endorsed, as for winners | 200 | Unchanged | Signers that leave out different items do not add up. One rival in each bundle would send everybody's updates to the log |
| The same, with a list for each aligned half, quarter and so on, all signed | 21,000 if they are sent | Unchanged | They must be left out of the message, as below. The evidence is lost, and a rescue could not tell an early certificate from the fold's |
| Sign as before, and send only bundle and bitmap | 60 | Unchanged | A peer that lacks one bundle cannot verify the batch, so a liar's withheld bundle stops honest votes. Each operator also hashes 12 whole trees |
| The same, with one root, of the entries padded to a power of two | 230 | Unchanged | Trees are two fifths larger, so an Outcome grows by some 130 bytes |
| **The same, with a root for each run** | **470** | **Unchanged** | Twice the bytes of the best |

The first had been expected to win. But beside 3.5 kB of bundles it saves 6% more than the last, and costs a change in every verifier.

**Counting by bundle needs one new rule.** Votes used to add up by the update's digest. Liars can have five operators endorse an update for a bundle that the other four never see, and those four cannot check the five's runs.
So an operator endorses an update again for each bundle in which it has nine firsts. Saying an entry twice was always allowed, and the model already lets an operator endorse at any time and as often as it likes, so the model has not changed.

**A wrong guess.** At first an operator endorsed items as soon as they had their ninth first. In `TestAttackByFrayingTheEndorsementsOfABundle` liars mark different items first, and an owner has a different rival at each operator. An entry then took 13.5 bytes, just over the test's bound of a fifth of 67.
Now all that would leave in one batch is endorsed together, just before that is written, and an entry takes 8.8 bytes there.

## Each change alone

These are single runs of `arklab bench`, with 13 operators and the load on six cores of a busy AMD EPYC: 300,000 names, and 2,000 updates a second for 20 s.
The four batching timers were stretched tenfold by a patch, so that bundles were as large as at 20,000. The same patch counted messages. The loop's time is from the profiles of all operators.

| For an update | Messages between operators, bytes | Of which batches | With TLS, and checkpoints sent to followers | Writes to sockets | Loop, µs | Operator, µs |
|---|--:|--:|--:|--:|--:|--:|
| Before | 14,909 | 10,647 | 15,079 | 2.6 | 44.3 | 161 |
| Endorsed and counted by bundle | 4,937 | 725 | 5,209 | 2.6 | 33.2 | 141 |
| The ledger's leaf fetched once, beside the core | 4,918 | 705 | 5,207 | 2.7 | 21.6 | 138 |
| Marks reached by pointers | 4,935 | 712 | 5,223 | 2.5 | 20.2 | 138 |
| The usual subtrees hashed beside the core | 4,948 | 719 | 5,235 | 2.6 | 23.3 | 146 |
| … with a rival for 4% of updates, so about one in a bundle | 5,213 | 742 | 5,485 | 2.9 | 23.9 | 148 |
| … with four liars who forge, two of whom equivocate | 4,812 | 680 | 5,054 | 3.1 | 20.4 | 143 |

The last change moves hashing that took 1.2 µs of the loop, and the one before saves about as much. Both are less than the difference between runs, so neither gain is shown.
Pulses and checkpoints were not stretched, and are about 380 of the bytes here, where at the full rate they would be a tenth of that. Packets were not counted, and real processes were not run at the full rate.

What is left of the loop has no large part. It is some twenty lookups in maps and a few allocations, in processes that share their caches with twelve others.
Off the loop, the owner's signature takes 38 µs, adding to the ledger 12, reading the record before 7, and the write-ahead log 4.

**Outcomes** for direct clients had 3,812 bytes before, and 3,816 to 3,872 after. The updates of one run share all but the lowest siblings of their nine paths, so a relay is sent one whole certificate for each run, and less than a quarter of one for each other update.

## What a hostile load takes

Verifying an update of 1,000 bytes took 29 µs in a batch of 30, and 81 µs if one forgery spoilt the batch. When every update had a rival and 800 bytes of data, each valid record took 180 µs of an operator and 30 of the loop, and each copy that a lane carried took 85.
So 28,000 a second, which is an `update_bytes_per_s` of 4,000,000, would take between 2.4 and 5 cores. The link would carry 28 MB/s in, and 48 out for a full lane.

On a simulated clock, at a fiftieth of the scale and beside four careless liars, 20,000 updates a second had a p99 of 514 ms with that rule, and none was refused. With 3,000,000 the p99 was 4.4 s, and 1% were refused.

**Left alone.** The write-ahead log holds an update four times: in its bundle, in two marks, and as a winner. A mark could refer to the bundle. But a rescue reads whichever frames are sound, and an endorsement would then be lost with either of two.
