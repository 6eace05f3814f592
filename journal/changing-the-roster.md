# Changing the roster

**The problem.** [A quorum with a retired key does not verify](retired-keys.md). But at a change, such a quorum may be the only proof that
frees a lock, the only certificate of a slot, or the only checkpoint there is. So operators honoured those of the roster just before, for
16 checkpoints. A review of 05ae98e stopped checkpoints and fresh lookups for good in three ways, each with 9 honest operators up and no
help from the liars. They are now in rosters_test.go.

- An operator that had missed 20 checkpoints used up its 16 by catching up, and refused the newest.
- One that was locked, and cut off for 18, refused the proof that would have freed it.
- After two changes, the only checkpoint was not of "the roster just before".

The cause is the same: each operator ended the grace by itself, on a count that says nothing of whether anyone still needs it.

## What cannot be done

We first looked for a rule that never trusts a retired key. There is none. Let four honest operators be locked on A from round 0, and be shown
a proof for B from round 1, signed by 8 who are seated and one who has retired. Three of the 8 are silent. If the retired key was one of the 4
liars, the proof is real, B may be certified, and the four must give way. If it was an honest fifth that endorsed A and has since leaked, A may be
certified, and they must not. They hear the same in both cases. So a retired key counts among the 4 until the old slots are settled. All that a
design can do is to end that time as soon as it safely can, and for everyone.

## The options

These were weighed on paper. Only the first and the last have run.

| | Needs no liar | Safe from keys that leak later |
|---|---|---|
| A count of one's own checkpoints | no | not for a laggard, whose count starts late |
| Honour old quorums for ever | yes | no |
| Honour one with 5 signers still seated, or on the word of 5 | yes | no: after two changes, 4 liars, 2 retired keys and 3 operators kept from the news certify anything |
| Sign everything again under the new roster | no: it cannot free the lock above | yes |
| The first checkpoint of the new roster must list every old slot | one stalled slot holds up every fresh lookup | not for a laggard |
| **A quorum closes the roster** | yes | yes, once 5 honest operators have closed it |

## The rule

closing.go adds two numbers to a pulse, and changes nothing that is signed or that a reader checks.

*An operator closes a roster once 9 say that all they said under it is in a checkpoint that it has reached.* A real quorum of that roster shares 5 seats with
those 9, and one is honest. Either that operator signed the quorum, and so the slot is in the checkpoint; or it came later, and passed the
[barrier](recovery.md), which says the same.

*It honours a retired quorum only while 9 say that the roster is open.* Asking for 9, and not for the absence of 5 who have closed, is what protects a
laggard: it starts out trusting no retired key, and once 5 honest operators have closed, 9 cannot be found. It costs no progress. Of the 9 honest
operators, take the one that has closed the most. All 9 say that its oldest open roster is open. Its checkpoint is certified under that roster or a
later one, so all accept it, and it holds every older slot.

That last step is why an operator's own checkpoint counts as unsettled business. It matters only in a shard that does not decide the roster, where no write
comes with a change. No seed found the lack of it, since the simulator has one shard, so that attack is scripted. `closing.pml`, [since replaced](model.md), checked both
rules; the old count is one of its mutations.

**Other shards** used to learn of a change from the client that submitted it. Now each of their operators listens to the roster's shard, starting at its own
seat and moving on every 5 s. Listening to all 13 at once would cost each operator there 819 connections at 64 shards.

## Replacing an honest operator

A newcomer needs 9 to clear it. If the outgoing operator was honest and 4 lie, there are 8, for good. We called that five faults, but a planned change of key is
no fault. Letting the outgoing operator be the ninth does not help, since the open slots still need a ninth voter. Sending its log over the network would let
a liar plant locks in its successor. So the choice is left to people: a live operator keeps its log when it retires, and the next key may start from that directory.

The first try stalled in the seeds at once. Peers ignore the old key, so a slot in which only that key had voted was never heard of again. The new key now casts
those votes again. It must not do so for endorsements, since a later replay would take an old one for the newest lock.

A review then tried it on `ark dev` with four operators paused, and `ark roster submit` refused: only 8 of those who stay were live. The tests had all gone round that
check, or not needed the handover. `--handover` now counts the outgoing operator, and `ceremony.txtar` submits with and without it.

**What remains.** A newcomer that starts empty in an honest operator's seat, beside 4 silent liars, still stops the registry, and a handover cannot rescue it afterwards.

## The runs without a verdict

Of a million seeds, 1.6% had ended where an operator came back from an old disk and no peer knew better. We suspected the start's short wait for the last
peers. In seeds 1 to 8,000 there were 133 such rollbacks. In 123 no honest peer had ever received the lost batches, in 10 only peers that had since crashed, and in
none did a running peer hold one. So waiting longer would have caught nothing.

Those runs now go on, with the forgotten entries in the liars' hands. None stalled. Of the 92 that had forgotten an entry, 4 gave a reader a stale record as fresh, and
one had two proofs in a round. That is what one liar too many can do, and only those 5 runs (0.06%) now end without a verdict. The warning against restoring a directory is no formality.

## What was run

Seeds 1 to 16,000 had no failure, and 10 ended without a verdict. Nor did 6,000 further seeds that all change the roster (`-from 100009 -step 13`), of which 3 had no verdict. Those
had 11,577 changes, 1,322 handovers and 57,186 forgeries with retired keys. **The million has not been run again.** With the count of 16 put back, the four scripts of the stalls
fail and their three controls pass. Six new mutations are caught, five of them by scripted attacks.

Under load, once, on 16 heavily shared cores of an AMD EPYC: 13 processes with emulated wide-area delays, about 200 writes and 500 lookups a second. One operator was killed at
2 s. At 35 s a seat was replaced and three more operators were killed, which left 8. The first came back at 40 s, claims completed again by 42 s and lookups by 46 s, and the newcomer was in at 49 s.
A second change at 52 s took 2 s. All 14,832 saved writes and 45,914 answered lookups passed `arkcheck`; 791 lookups were refused. A handover has run in the simulator, in one
test with real connections, and once on `ark dev` with 2 shards, four operators paused and a few claims a second: 177 were saved and 3 refused, and lookups
afterwards agreed with each. It has not run under heavy load.

The simulator changed after failures that were its own: its helpful liars claimed a roster that the operator did not know, it did not hang up on a retired key as the server does,
its calm could begin before a handover had ended, and its referee took a vote cast again under a new key for a new vote.
