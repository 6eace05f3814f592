# Fewer bytes for a lookup

A mirror fills its link with one core, so a lookup's bytes are its cost. A light client took about 1,230 among a million names, and the goal was 850.

## Where the saving is made

| Option | |
|---|---|
| A multiproof in the Answer itself, which the verifiers check | Four verifiers would get a new rule, and would still need the old one for saved lookups. Each Result must also give a certificate of its own. |
| **A packed form on the wire, from which the reader restores the same Answer** | No verifier changes, and a fault in it cannot make a false answer pass. The reader hashes each path twice. |
| General compression | Hashes that are merely computable do not repeat. |
| Half-aggregated signatures | By calculation 60 bytes a lookup. But the signatures could not be restored, so no such lookup could be saved. |
| The mirror remembers what it has sent on each connection | It would know a little more than the reader can say. But one dropped answer would spoil all later ones, and it takes memory for each of 15,000 connections. |

So the reader says in each ask what it has, in one byte for each name, and the mirror keeps nothing. An ask that says nothing gets the whole Answer, which keeps the simplest reader simple.

## Each change alone

`arklab bench` with `--wan wan.json`, four mirrors and 26 clients of 150 lookups a second each, as in `crowd.json`, among **250,000** names. A million adds two hashes, or 64 bytes.
A temporary patch encoded each answer that a client received in each form. The first three rows are from one run, and the last from another.

| Bytes of answers for a lookup | No writes | 200 claims a second |
|---|--:|--:|
| Whole answers | 1,270 | 1,270 |
| Packed: shared fields, no leaf beside its record, a multiproof, no zeros | 1,010 | 1,010 |
| And the top 12 levels that the reader has seen | 835 | 930 |
| And a Basis, with levels known by the root and down to 24. The Basis itself is not counted, and is about 8 by calculation | 610 | 780 |

The estimate had been that multiproofs would do most of it. But an ask of this crowd has three or four names, which share only two or three levels.

The last row came from the first run's figures: 100 to 145 bytes were repeated checkpoints. An answer waits 200 ms for its statements, and every ask that left meanwhile named the old checkpoint, and drew the new one again.
The mirror now sends it as soon as it sees the first such ask.

With writes, the 780 are 395 of siblings, 200 of records, 133 of statements and about 50 of everything else. Each checkpoint changes the top of the tree, so a reader of n names for each checkpoint needs at least log₂(names / n) hashes for each: 340 bytes here.
With the records and nine signatures for each ask, the floor is about 670.
