# Checking runs

**The problem.** An operator used to sign each entry as a leaf of its batch. Now it mostly signs a [run](../docs/protocol.md#4-batches-and-certificates): a bitmap over a
bundle of records. The lock rule is the same, but three things beneath it are new. A verifier must read out of a run exactly what was meant. A restarted operator must
read its own runs, which say nothing without their bundles. And an honest operator now signs one entry several times, under different headers.

## Forgeries that are real

A vector that a verifier refuses shows little: random bytes are refused too. [Taking a rule out of the verifier](vectors.md) does not help with a count or a tag, since
every hash then comes out wrong and every good vector notices. So [a test](../cert/forgeries_test.go) takes the rule out of signer and verifier alike, forges again, and wants exactly
the matching forgery to pass.

| Without | What passes | Does it need a lying signer? |
|---|---|---|
| the bundle's count in a run | a certificate for a theft: nine endorse `a` and `b` of `[a, b, X]`, and `X` is shown as the second of two | no; only a seat that bundles `X` |
| a tag that tells runs from entries | evidence against an operator that ran twice on a bundle of 256, and a certificate for a slot that no name has: such a run is laid out just as an entry is | no; only a full bundle |
| a tag of its own for a bundle's leaves | a certificate for a slot that no name has | **yes, nine**, who sign a header over a bundle's root |

We expected each missing tag to give a certificate for a real record. Neither does. A bundle's root would have to be the hash of a name, and no honest header has a bundle's root. The
bundle's tag is a second fence, and we keep it because it costs one byte of hashing.

| | Vectors | Mutants | Caught | Excused |
|---|--:|--:|--:|--:|
| Go | 445 | 684 | 459 | 225 |
| JavaScript | 397 | 337 | 307 | 30 |

## The model

| Option | States | |
|---|--:|---|
| Restating as a step that an operator may take at any time, in `slot.pml` | over 21.9 million | out of memory, with a change of roster |
| **Restating everything at the moment of the new header** | 17.0 million | a signature only allows more, so this covers the other |
| **Runs, the log and restarts in a model of their own**, of one round | 410,225 | `slot.pml` has no room for them |

Seven mutations break `runs.pml`. Three lose a bundle from the log: it is never written, it is trimmed when the first of its slots settles, or it is believed to be there still after a trim. Each
gives two certificates after a restart. Three more break `slot.pml`: a restated slot counts as new for the barrier; an old lock is restated as the current round's; and a certificate of a later round is
endorsed in round 0, and taken for the lock.

**A wrong guess.** We expected that endorsing on a liar's word, in place of a certificate, would break `runs.pml`. It does not: within one round, endorsing once is enough by itself.
The proof matters only across rounds, where `slot ENDORSE_WITHOUT_PROOF` already breaks.

**A promise that went.** Without eligibility, a claim that every honest operator voted for first can still lose, if they leave round 0 before its proof comes. The model reaches that state.
What holds is that a claim wins once 5 honest operators have endorsed it, and the notice's wait is there to make time for that.

## What a reading found

A reader who had not written the new core looked for a second certificate or a forged one, and found none. It did find that:

- a signer who reviewed a change of roster was not shown a change of the rules, so one could have ridden on a replacement;
- a peer's budget of the operator's time was fixed at the start, so raising the rules would have throttled honest peers until each operator restarted;
- a claim after a release has no notice, which the threat model then said.

The first two are fixed. Nothing had changed the rules of a running registry before, which is why no test had seen them.
