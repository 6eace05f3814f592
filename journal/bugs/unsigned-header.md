# An operator gave up its memory for a header that nobody had signed

**Found by** [the thirteenth attack](../attacks-on-the-fixes.md#the-thirteenth), in the simulator. Nothing was lost, and no answer was wrong.

**How it showed.** An operator had been cut off through five changes of key. Those keys and the liars decided a block for it, with an unsigned report in its name. It took that for one that it had forgotten. Beside silent liars, eight operators could not let it back in.

**The cause.** The reports of a block that is fetched are not verified, since five honest operators have done that. With retired keys, none need have.

**The fix.** A header in a decided block is verified before it may fault the operator's memory.

**The test.** `TestALaggardKeepsItsMemoryThoughAForgedBlockHasAHeaderInItsName` in the simulator, with a mutation.

**The cost.** One signature is checked, and only when a header would take the memory away.
