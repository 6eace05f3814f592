# One pending record blocked every later write to a name

**Found by** the review of d98578b, in its part on writing.

**How it showed.** After `ark submit` of a draft whose previous version does not exist, every write to that name from that home exited with 7, for ever. A stranger can invent such a draft, and a rescue can make one.

**The cause.** Nothing is signed while a record is pending, and such a record never gets an outcome.

**The fix.** If a fresh lookup shows that the version before it does not exist, a different command drops the record and goes on. A first claim is never looked up for this.

**The test.** `TestAWriteThatFollowsNothingDoesNotBlockTheName`.

**Tried against it.** By reading, other invented drafts do get an outcome: one for a version that is taken loses, and one with a false parent or signer is refused for good.

**An independent attack.** An invented release is sent without a lookup, and was dropped only if nine seats refused it before the command's time ran out. The lookup now comes first, so it costs one whenever a command finishes another's write.
The test is `TestAReleaseThatFollowsNothingIsDroppedWithoutBeingSentAgain`.

**What is left.** The same `ark submit`, run again, goes on exiting with 7, since the missing version may yet be saved. After a rescue [it ends](orphan-repeated.md).
