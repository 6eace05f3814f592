# A DNS gateway answered from its cache after the machine had slept

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading. With `--cache`, a laptop that was suspended for hours went on answering from the proofs that it held, and signing them anew, for the rest of their time. The guide says that `--cache` adds only that much to an answer's age.

**The cause.** A proof expired by the monotonic clock, which stands still during a suspension.

**The fix.** It expires by whichever clock gets there first. That costs nothing.

**The test.** `TestACachedProofDoesNotOutlastASuspension`. It moves one of the clocks, and no real machine has been suspended.

**Tried against it.** First by its author. The proof of a roster that a claim needs, and a mirror's `as_of`, already read the wall clock.

A second reader paused a real gateway eight times just after sending it a query, and changed the name meanwhile. No later answer was old. A pause stops neither clock, so that shows only that a proof's age counts from before its lookup.
