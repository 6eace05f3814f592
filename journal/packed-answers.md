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
| And a Basis, with levels known by the root and down to 24. The Basis itself is not counted: see below | 610 | 780 |

The estimate had been that multiproofs would do most of it. But an ask of this crowd has three or four names, which share only two or three levels.

The last row came from the first run's figures: 100 to 145 bytes were repeated checkpoints. An answer waits 200 ms for its statements, and every ask that left meanwhile named the old checkpoint, and drew the new one again.
The mirror now sends it as soon as it sees the first such ask.

With writes, the 780 are 395 of siblings, 200 of records, 133 of statements and about 50 of everything else. Each checkpoint changes the top of the tree, so a reader of n names for each checkpoint needs at least log₂(names / n) hashes for each: 340 bytes here.
With the records and nine signatures for each ask, the floor is about 670.

## What the Basis itself costs

We had calculated 8 bytes a lookup, for one copy of each checkpoint. Counted, it was 40 to 80. Two causes were found. A race drew the same checkpoint from each rival, so an ask to a server that is seldom asked now names the newest checkpoint from any.
And the mirror sent the Basis only when it had gathered its question. These are single runs among **500,000** names. They had different numbers of mirrors, so they do not measure each cure alone.

| Bytes for a lookup, with the Basis | No writes | Of which checkpoints | 200 claims a second | Of which checkpoints |
|---|--:|--:|--:|--:|
| Neither cure, 2 mirrors. With writes its p99 rose to 1.1 s, for a reason not found, and its asks grew to 7 names | 680 | 40 | 820 | 79 |
| Races cured, 4 mirrors | 690 | 38 | 885 | 62 |
| Both, 8 mirrors | 660 | 31 | 845 | 61 |

A million names add 32 bytes, by calculation. **So the goal is met without writes, at about 690, and missed with them, at about 880.** Checkpoints are still several copies each. A reader that is far from its mirror draws one with each ask of that round trip, which may be why.
A race that met a new checkpoint was [another cause](attack-outside-the-core.md#a-test-that-failed-by-chance).

## Processor time

`go test ./internal/net/packed -bench Lookup` has a million names, asked for evenly, on one core of an EPYC. It leaves out checkpoints, and the verifying of the statements, which takes a light client about 54 µs of its 89 for a lookup.

| Names in an ask | Bytes: whole, packed, with known levels | The mirror's µs to encode | The reader's µs to decode and check the path |
|--:|---|---|---|
| 1 | 1,922, 1,520, 1,298 | 0.7, 2.0, 2.0 | 7.0, 14.4, 16.4 |
| 4 | 1,187, 932, 790 | 0.2, 0.9, 1.1 | 4.3, 10.9, 12.5 |
| 32 | 970, 694, 583 | 0.1, 0.9, 0.9 | 4.8, 9.5, 10.6 |
| 512 | 944, 547, 479 | 0.1, 1.0, 1.0 | 4.8, 8.2, 8.4 |

The reader pays 4 to 9 µs more. Some of that is the second hashing of each path, which is the price of leaving the verifier alone.
