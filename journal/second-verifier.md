# A verifier from the document alone

**The problem.** [The protocol](../docs/protocol.md) says that it is enough to write a verifier. After the redesign, nobody who had not seen the code had tried.

**The method.** [python/](../python) was written at 00c2dd7 from the protocol, the README and the owner's guide, with no sight of any Go, JavaScript or journal page. Of the vectors,
only the names of their fields, their counts and a few bytes were seen before the first run. The code was read only once the verifier had passed, to check the guesses that no vector settles.

**The result.** The first run got 441 of the readers' 444 vectors right. The 49 for operators were left out. With those three mended, the first attempt on a cluster of two shards with 4 liars
passed: lookups of a present and an absent name, saved certificates, lookups and evidence. The 9 honest operators were believed, and the 4 liars refused. Later, by hand, it followed a live change of roster.
It has met rescues only in the vectors.

## The guesses

The document now settles each of these.

| Where | What was unclear | The guess | Settled by |
|---|---|---|---|
| 5 | A path with part of a sibling | **Wrong:** malformed. It is invalid | a vector |
| 11 | Roster data "that does not decode is invalid" | **The document was wrong:** a key of another algorithm is unsupported | a vector |
| 5 | A saved lookup from before a rescue | **Wrong:** rescued, like a certificate. It is retired, as the text said without mentioning rescues | a vector |
| 5 | A file with no blocks | **Wrong:** malformed. It verifies, and proves nothing | the code; now a vector |
| 5 | Whether an absent name's checkpoint can be a rival | **Wrong:** yes. It is left out | the code |
| 1, 11 | Which verdict wins among several. Not fresh was said to mean that "only rule 5 or 6 fails" | **Wrong:** always the gravest. For an answer, the other verifiers stop at the first | the code; see below |
| 5 | Each record of version 1 in a file "is valid" | The document was wrong: the rosters' records and imported claims pass as in a history | vectors |
| 5 | Which blocks are "from before a rescue" | Rescued certificates, and lookups by their statements | vectors |
| 5 | Empty lines between blocks, and spare bits in base 64 | Malformed | the code |
| 2 | "Canonical" was not defined, nor whether `.ark` is hashed | It is | vectors |
| 3 | The fields of the record that the genesis file spells, and `list` with no limit | As for any roster; an `int` | vectors |
| 3 | A `format` that is missing, or not a string | Invalid | vectors |
| 3 | Whether addresses must be `host:port` to verify | No | the code |
| 3 | Roster 0, and seat 13 | Invalid, and not unknown | vectors |
| 3 | Whether a known change's proof is checked | No | the code |
| 3 | The order of a rescue's restarts, and whether their count is signed | By shard; it is | vectors |
| 6 | Whether an ask has a tag in its tree, as the other items do | No | vectors |
| 8 | What `after` is, which shard has the rosters, and a mirror's address for each shard | The newest known; any; the same | a cluster |
| 8 | Whether a reader must check an operator's TLS key | No, since it trusts no server | reasoning |
| 11 | The forms of `bytes` in a record's vector, `previous`, `ask`, `key` and `message` | Bare, with no length, algorithm or tag | vectors |

The warrant's `PublicKey` was also defined nowhere. It is a `Key`.

## A fault in the other two verifiers

Asking which verdict wins found one. A file is promised to be retired "only if nothing else is wrong with it". But Go and JavaScript both stopped at a saved lookup's retired
checkpoint. After any seat had changed hands, anyone could put an old checkpoint beside an invented record and unsigned statements, and `ark verify` said that the file
"is in order, but was signed by a key that has left the roster", with exit code 9 in place of 8. It never exited with 0. A change with a retired certificate hid the rest of a file in the same way,
and did so in Python too. All three now call both invalid, and three new vectors fail without that. Taking rules out of the verifiers could not have found this, since the rule was never in.

One difference was left. Go also applied IDNA2008 to the name of a saved lookup, where the document asks a reader to check only the prefix. [That has gone since](bugs/verifiers-differ.md).

## Choices

- **Ed25519.** OpenSSL does not follow ZIP-215. Its refusals go to 40 lines of arithmetic in Python, so good signatures keep the library's speed, and all the vectors take a second.
- **TLS, and not HTTP,** since the protocol specifies only that, and Python's own library is enough for it.
- **The live test** first turned notices off to save time, and the liars took its name, as they then may. It now keeps notices, and claims names until one is saved.
