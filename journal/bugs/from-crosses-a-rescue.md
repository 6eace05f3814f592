# After a rescue, `--from N` can replace another version N than the one that was read in a different home

**Found by** a model that read the documents.

**How it showed.** Version 2 was read, a rescue gave it up, and another write became version 2. `ark set --from 2` in a new home replaced that unseen.

**The cause.** `--from` is only a number. The home that read the name also has its digest, and refuses.

**What was tried.** After a rescue, [a patch](../../experiments/identical-requests) refuses any `--from` that the home has not seen. The test then passes, but a new home is also refused for a name that was first claimed after the rescue.
Sparing such names would still stop every script that reads on one machine and writes on another, for all older names and for good.

**Why no client can cure it.** A new home is given the same words, and gets the same answers, whether the number was read before the rescue or after it. The registry cannot say which numbers were used twice, since those are the writes that it lost.
A digest in `--from` would help only the scripts that gave one. Versions that skip numbers after a rescue would cure it, and need a new format of record.

**The cure.** Lookups print a token with the start of the digest, which `--from` takes. In a registry that has been rescued, a bare number is refused unless the home has seen or written that very record.

**The test.** `TestAVersionThatWasReadInAnotherHomeBeforeARescueIsNotMistakenForItsSuccessor` in internal/cli/own.
