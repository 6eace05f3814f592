# An attack on sealing at once, the new admission, the index of keys, and the last cures of the core

This was done with the source in hand, apart from the work that it attacks, on the simulator and on clusters in one process. It took under an hour, and nothing ran in real time. "By reading" means that no test was written.

## What gave

| Attack | Harm | Cure |
|---|---|---|
| Four liars keep a replaced roster's epoch from ending, and go on signing checkpoints | Newcomers seal for the old roster without end, where 30 s is promised | [stalled-change](bugs/stalled-change.md) |
| Replaced liars leave future clocks in the fold, and later liars add theirs | A checkpoint for a future time, with no honest clock wrong | The same page |
| An operator is killed as it rejoins, and liars put its next request into a checkpoint | The registry waits for a person | [own-grant-forgotten](bugs/own-grant-forgotten.md). With a second kill it is [still open](bugs/killed-twice-while-rejoining.md) |

## Sealing at once

| Attack | Why it failed, by reading |
|---|---|
| A certificate whose first member names the new roster, and the rest the old | All members of a quorum must name one roster and one epoch |
| Another shard's checkpoint, checkpoint 0, or a rescue's | The shard is checked, and those two have neither a time nor a certificate |
| A change of roster that arrives while the checkpoint is being verified | The proof names the roster from before the check, and is not kept unless that is still the newest |
| A checkpoint that is 29 s old, to gain the proof's 6 s on top | The proof ends when the checkpoint ceases to be recent, in Go and in JavaScript |
| A time that overflows, or that the four decoders judge differently | Each takes only minimal integers below 2⁵³, a head below 128, and no time of 0. A checkpoint without a time has its old bytes |
| Liars' clocks alone | They are four of the seven that move the median |

A clock that is set back does open the envelope to an old roster, as the documents say.

## A claim with no lookup after it

Nothing gave, by reading. "Saved" needs a certificate of the very record that the call has signed, with a signature that no other call can have made. "Lost" needs a certificate of another version 1, so the call's own can never be saved. Neither path signs anything more, so neither can undo a release.
A rival that shares a key with the claimant, and a certificate with later versions, both lead to the lookup. An old certificate does not pass for a new one, since five of its signers must have signed it after a recent checkpoint, and one of those is honest.
Within 30 s a lying seat can hide a release, as the documents say.

## Admission

The gauge believes the longest queue once the log is slow enough, so liars who pose as stragglers were tried beside a leader that is as late as it dares. The liars gave no votes but the leader's own, and the posers' receipts were a second late. The rush was at the full rate on world-wide delays, and six seconds of it were counted.

| Liars' seats | Leader's delay | p99 with one poser | With four | Claims without an answer |
|---|--:|--:|--:|--:|
| 3, 6, 9, 12 | honest | 0.76 s | 0.79 s | under 0.05% |
| 0, 6, 9, 12 | 0 | 0.72 s | 0.72 s | under 0.05% |
| 0, 6, 9, 12 | 200 ms | 0.93 s | 0.96 s | under 0.05% |
| 0 to 3 | 0 | 0.78 s | 0.78 s | under 0.05% |
| 0 to 3 | 200 ms | 1.05 s | 1.05 s | under 0.05% |

The timed attack on the excuse of a standstill, which [admission](admission.md) describes, was not tried. Nor was any new attack on a full link.

A mob of eight that fills a link, with the allowance left to the steering, did not shut out a reader of one name at a time. In 2 s that reader had 73 to 80 answers on a link of 7.3 MB/s, and 16 to 26 on one of 500 kB/s, in eight runs. `TestAMobOnANarrowLinkLeavesRoomForAModestReader` keeps the case.
By reading, liars cannot fake a queue for the steering while the eight honest peers answer pings: the fifth least delay then lies between two honest ones. A mob can use up the 200 requests a second that an operator with relays takes from strangers, and then a reader who cannot reach any relay or mirror is sent away too.

## The index of keys

| Attack | Result |
|---|---|
| A stranger gives a key 600 names, and a mirror says that the key signed for them, so that each costs a search of its history. Servers' budgets were a fiftieth of the usual | Held. The listing was right, and took 5.9 s in place of 7 ms. `TestGiftsThatAMirrorCallsSignedDoNotSpoilAListing` |
| A mirror lists a name that cannot be looked up, to fail the whole listing | By reading: a page is held to the lookup's own rule of spelling, and a malformed one counts against that mirror alone |
| A former owner passes a gift off as signed | By reading: a share counts only if it verifies under the key |
| A limit of 0, or a start beyond the key's names | By reading: the iterator is bounded, and the reply is empty |
| Many deleted entries under one key | By reading: they are charged to whoever asks, and hold only the index's two turns |

## False blocks

Nothing gave, by reading. An honest leader's block differs from the decided one only once its view is over, and `deceived` lapses with the view. Evidence convicts a leader only with two of its own prepares, for one height of the present view, epoch and roster.
`taken` has one entry for each height that an operator keeps blocks for, and loses it when that height is decided.
