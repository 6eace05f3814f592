# Recovering from lost memory

An operator that has forgotten its votes is a fifth liar. The design that we started from has it ask nine peers for their locks and
rounds, adopt the newest proofs, and vote nil through every round that it might have spoken in.

## The problem

That needs every lock's proof to be durable, even in round 0, where we store none ([batching.md](batching.md)). It needs a report of
every open slot, tens of thousands in a rush, each to be verified because liars report too. And it adds a third way for a lock to be
set, to the one piece of code that must be right.

## The barrier

Let the peers finish instead. Each stores the new incarnation, and answers only once every slot that it had voted in by then is in a
checkpoint. After nine answers, and reaching their checkpoints, no forgotten vote can be part of any quorum for an open slot. The
recoverer adopts nothing, and `internal/core/agree` knows nothing of recovery. The peer's condition is one comparison, with the floor to
which it trims its log anyway.

A seat's new holder is the same case, so a change of roster has no mechanism of its own, and needs no wait between changes for safety.

| | Adopted locks | Barrier |
|---|---|---|
| Model | holds | holds |
| Proofs stored | every lock's | from round 1 |
| Time | one round trip, and the catch-up | one or two checkpoints more |
| With four liars that answer but never vote | goes on | waits: that is five faults |

Both [were modelled](model.md#the-second-cores-models), with their mutations. Only the barrier was written in Go.

Measured shortly before 78c005e, on a shared Xeon with `wan.json`, one run each: a wiped operator voted again after 6.4 s at 2
million names (522 MB fetched for a state of 539) and after 3.9 s at 150,000. A rolled-back one took 7.2 s. After all 13 were killed,
each voted within 2.1 s.

## What was wrong at first

The model and a paper attack found four holes in our first statement of it, before the code was written: see [bugs.md](bugs.md). The
least obvious is that the nine answers must themselves be able to stand in one quorum, since one of the nine may be wiped next.

## Why two recovering operators were never let in

[A run](redesign-check.md#what-falls-short) with 3 liars and two operators without memory stalled, though some writes went on. Its logs did not say who had cleared whom, so both sides now say every 10 s what a
recovery waits for. The like was then run again: 45 s of load, with one wipe and one rollback at once, one run each, on 8 vCPUs of a machine whose load was over 150.

| Liars | Cleared by | Result |
|---|---|---|
| one equivocates and forges, one withholds, one erases updates | **nobody**, for 185 s: all 11 had spoken in a slot that was in no checkpoint | both stayed out, at the others' checkpoint |
| one withholds, and two lie but still vote | enough | both were in after 17 s |

So it is not a ninth that is missing. With 8 honest voters every slot needs a liar, and **one slot that the liars leave undecided holds up every honest operator's barrier**, however many others are decided.
`TestOneStuckSlotKeepsTwoRecoveringOperatorsOut` shows that in the simulator, and that both come in when the liars relent. It is the barrier's price at five faults, and is not mended: the lost votes may have been in that very slot.
The way out is now [a rescue](rescue.md).

A rollback to a disk from before a change of roster, beside 3 liars, is four faults, and holds. With silent liars it is `TestARollbackToBeforeAChangeAmongThreeLiars`. With real processes and the first row's liars, the
operator was back in 3.6 s. In an earlier run of that schedule, beside two other clusters on the same 8 vCPUs, the newcomer was not yet in at the rollback. That made five faults again, and they took 96 and 99 s. Neither run had a violation.
