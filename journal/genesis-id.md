# One id for the whole genesis file

**The problem.** The registry's id was the digest of the first roster, and left out the imported checkpoints, because imported
records are signed for that id. A second hash, the fingerprint, covered both, but only the CLI and the page knew of it, and two
documents told readers to compare the id. A review of 05ae98e added `imported` to a genesis file. Its id stayed the same, and
`ark verify` accepted a certificate that no operator had signed. `Imported` worked too, and is harder to spot: Go's JSON ignores case.

**The circle.** The id should be a hash of the import, the import is a hash of signed records, and a signature names the id.

| Option | Why not, or what it costs |
|---|---|
| Keep both hashes, and document the fingerprint | Every signature, connection and directory would still go by the weaker one. That was the bug. |
| Owners always sign for the first roster's digest, and operators for the whole file | Two ids for ever, in every program that signs. An owner's update would be valid in any registry with the same operators. |
| Leave the signatures out of what the import's digest covers | A record's digest covers its signatures everywhere else, so imported names would need their own leaves and links. |
| Import unsigned names | Nobody could check that an owner asked for its name. |
| **Imported claims are signed for the id of the file before its import** | Whoever checks an owner's signature on a certified version 1 must try two ids. |

We took the last. It needs no new step: the ceremony already publishes a file with no import for owners to enrol with, and the
*enrolment id* is simply that file's id. Operators and writers never meet it. `ark audit` picks the id for each page from its first
record, since no page mixes imported claims with later records, and so keeps its batch verification. Neither the audit nor a history
shows that a claim signed for the enrolment id really was in checkpoint 0; either way its owner signed it.

**Mirrors are covered too.** They are only hints, but a file whose mirrors an attacker has chosen can keep a new reader from hearing of
a change to the roster, and "the whole file" is a rule that needs no footnote. The cost is that the list is fixed for good.
`--mirror` and `Config.Mirrors` now replace it, and `ark dev --mirrors` is fixed when the registry is made.

**Parsing.** `DisallowUnknownFields` does not see a repeated member, another case or a null. So the file is read, written again, and
the two compared in the canonical form of RFC 8785: one rule, which refuses whatever the id does not cover. Comparing bytes would have
needed no library, but would refuse a file whose members some tool had put in another order. JavaScript checks the shape, and finds
repeats by counting the colons outside strings, before and after `JSON.parse`.

**What we got wrong.** The ledger used the id as the digest of the first roster. With the new id, a change of roster was certified and
then never reached a checkpoint; the ledger's own tests and the ceremony's showed it. The first strict parser also took `"format": ""`,
since it wrote back the format that it had read. A vector caught that.
