# An operator resumed from a log that had lost its end

**How it showed.** A second reader deleted the write-ahead log of a running operator in the simulator, just as it resumed from a checkpoint. It went on in its epoch, and signed a second report under one number.

**The cause.** A resumption reads the log again, and a log that lacks its newest files looks whole. After a restart the operator would have rejoined, but here it stayed proven, and its count of batches went on.

**The fix.** The last frame that is read must be the last that was written. Otherwise the operator stops, and its next start deals with the loss. The fix costs nothing.

**The test.** `TestALogThatHasLostItsEndIsNotReadAgainAsIfItWereWhole`.

**What is left.** Nothing that is known.
