# A name that a stranger could take alone was called yours

**Found by** the review of d98578b, in its part on writing.

**How it showed.** A seller transferred a name to "any 1 of" the buyer's key and its own. The buyer's `ark list` said `yours`, and so did the page.

**The cause.** Both asked only whether the user's keys reach the threshold, and not whether the other keys do too.

**The fix.** `ark list` then says `shared`, with the reason, and the page warns "Not yours alone".

**The tests.** `TestListSaysWhenOthersCanTakeTheNameAlone` and `TestANameThatAStrangerCanTakeIsNotCalledYours`.

**Tried against it.** A second reader went through the other places where a command calls a name yours. They compare the whole owner.

**The cost.** An owner with a recovery key is warned too, until they name that key with `--key`.

**An independent attack.** By reading, it tried thresholds above one, and keys that were used for other names. Nothing was found.
