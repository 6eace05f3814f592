# After a rescue, `--from N` can replace another version N than the one that was read in a different home

**It is open.**

**Found by** a model that read the documents.

**How it showed.** Version 2 was read, a rescue gave it up, and another write became version 2. `ark set --from 2` in a new home replaced that unseen.

**The cause.** `--from` is only a number. The home that read the name also has its digest, and refuses.

**Why it is open.** A new home is given the same words whether the number was read before the rescue or after it. So it must accept both, or refuse every script that has a new home, for good, after one rescue. A digest in `--from` would help only the scripts that gave one.

**The test.** `TestAVersionThatWasReadInAnotherHomeBeforeARescueIsNotMistakenForItsSuccessor` in internal/cli/own, which is expected to fail.
