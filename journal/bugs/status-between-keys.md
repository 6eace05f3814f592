# `ark status` called live operators unreachable during a change of key

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** Every live operator had the error "signed by a key that has left the roster", just when the guide says to watch the status.

**The cause.** The whole account was thrown away if its checkpoint had a retired signer. Until the new key has signed, an honest operator may have no other.

**The fix.** Only the checkpoint is left out.

**The test.** `TestStatusShowsOperatorsWhoseCheckpointARetiredKeyHasSigned`.

**The cost.** None.

**Tried against it,** by reading. The rest of an account was always the operator's own word, so a liar gains nothing. A checkpoint that is forged outright is still an error.

**An independent attack.** By reading, it tried a liar who shows a checkpoint of retired keys. It is left out, and is no proof that a shard has taken up a roster.
