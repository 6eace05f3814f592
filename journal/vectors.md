# Vectors that notice a missing rule

**The problem.** A verifier written from the protocol passed all 156 vectors, and we took that to mean that the vectors were enough.
A review of 05ae98e took rules out by hand, and found four whose loss no vector noticed. One of them let forgeries through. The vectors
had been written from the attacks that we had thought of, and nothing compared them with the rules that the code has.

**Options.**

| | Covers a rule added later | Cost |
|---|---|---|
| A list of patches, one for each rule | no: somebody must add one | a build for each |
| Coverage of lines | partly: `a \|\| b` is covered when only `a` ever holds, and a line counts even if a later rule would have refused too | none |
| A general mutation tool (not tried) | yes | a build for each of some 600 mutants, and most mutate arithmetic, which the good vectors already pin |
| **One build with a switch for every rule** | yes | 4 to 7 s for Go and 4 to 6 s for JavaScript, on a shared machine under load |

[internal/mutate](../internal/mutate/mutate.go) reads the five packages that a verifier is made of, and wraps each condition, each operand of
`&&` and `||`, each call that returns an error, and each limit. [js/test/mutate.js](../js/test/mutate.js) does the same to `js/src`. A first pass
notes which vectors reach each switch, and a mutant is run on those alone. It is caught if a verdict changes or the verifier crashes. Any other
must be excused by name, with a reason, and an excuse that is no longer needed fails the test too.

| | Vectors | Mutants | Caught | Excused |
|---|---|---|---|---|
| Go, with the old vectors (and before saved lookups) | 159 | 551 | 249 | |
| Go | 370 | 618 | 408 | 210 |
| JavaScript, without the operators' vectors | 346 | 310 | 280 | 30 |

Of Go's 210, 116 are in code that is not a check of what a reader or an operator receives, 50 guard against careless Go callers, 15 change
only the work done, and 23 are rules that another rule repeats. **Six are real, and have no vector**: they belong to four bounds on memory, where
a vector would take from 140 kB to hundreds of megabytes. JavaScript has two of those bounds.

**What it found.** Besides the review's four, no vector had tested that a certificate is for the right slot, that a Merkle index is below its
count, that a Merkle path has no spare hash, that a roster keeps its numbers of seats and shards, that offline keys change one at a time, or nearly any
limit. The verifiers had all of these rules. While it was being written, saved lookups were added to `cert`, and the test named their rules at once.

**What we got wrong.** The first run said that "a quorum of 8" caught nothing, and that limits with no vector were all caught. A mutant of the
codec had *read into* the genesis value that all runs shared, after which every good vector failed and every bad one was still refused. Each mutant now
starts from text, and the test ends by running the vectors with no mutant. In JavaScript one mutant looped for ever, so the switches count steps.

**What it does not show.** It takes out rules that are there; a rule that both the code and the protocol lack stays unseen. It does not drop one
turn of a loop, one row of a table or one field from what is signed, so the vectors for each side of a piece of evidence and for each key of small
order are kept by hand. An excuse for a whole function also covers what is later added to that function.

**Protocol version 2** was checked in the same way. Its 530 vectors catch 489 of the Go verifier's 699 mutants, and the rest are excused as above. The test named nine mutants
in the new code, and none needed a new vector: each guards against a careless caller, repeats another rule, or changes only the work done. Of the forgeries that
[runs](runs.md) allowed, one is left, and it is harmless: without the count in its digest, a list of winners would give a true winner a second place. Nobody can
be certified by a neighbour's bit, because a list is endorsed whole.

**To add a rule**, add a vector that breaks it and nothing else to [cases_test.go](../cert/cases_test.go), which takes one call of `add`, and run
`go test ./cert -update`. A new kind of value also needs an entry in `checks`, in [vectors_test.go](../cert/vectors_test.go), and in
[judge.js](../js/test/judge.js).
