# A damaged image could stop an operator's fold for good

**It is fixed.** No release had it, and it lost nothing.

**How it showed.** It was found by reading. A ledger with one flipped bit in a small image, one reader, one checkpoint and twenty lookups that each took a turn then hung at the first try, once the checkpoint came second.

**The cause.** The fold's jobs and the hashing of a checkpoint share some of the cores, and take turns. A job looked its names up during its turn. A lookup that meets a damaged image waits for the ledger's writer, so that it can build the tree again. The writer was waiting for a core, and the lookups had them all.

**The fix.** A job looks its names up before it takes a turn. That costs little beside the signatures, which still take turns. To let the ledger have a core without waiting would have cured it too, but the hashing after a start would then have crowded the fold out for many seconds.

**The test.** `TestAJobLooksItsNamesUpWithoutHoldingACore`.
