# The page said "Nothing was written" of a transfer that was then certified

**Found by** the review of d98578b, in its part on writing.

**How it showed.** Four liars called a record bad and kept it. The network held back the body of the request to an honest mirror, whose status 400 was counted as the fifth refusal.

**The cause.** The client took 400 for a word about the record.

**The fix.** Only 422 counts, and only from the mirror of a key that is still seated when the refusals are counted.

**Tests.** `js/test/refusal.test.js`, and "the mirror of a key that has left the roster has no say in a refusal" in `owner.test.js`. The fix costs nothing.

**Tried against it.** A retired key's mirror, which refused before the news of the change came, was a fifth liar. That is the second half of the fix.

**A later attack** read every way in which an honest mirror can give the fifth 422, and found [recall-refused](recall-refused.md).

**What is left.** A client that has not heard of a change still counts the retired key, as [every reader does](../../docs/security.md#retired-keys).
