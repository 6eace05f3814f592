# An operator resumed from a log that had lost its end

**How it showed.** A second reader deleted the write-ahead log of a running operator in the simulator, just as it resumed from a checkpoint. It went on in its epoch, and signed a second report under one number.

**The cause.** A resumption reads the log again, and a log that lacks its newest files looks whole. After a restart the operator would have rejoined, but here it stayed proven, and its count of batches went on.

**The fix.** The last frame that is read must be the last that was written. Otherwise the operator stops, and its next start deals with the loss. The fix costs nothing.

**The test.** `TestALogThatHasLostItsEndIsNotReadAgainAsIfItWereWhole`.

**Tried against it.** A second reader ran the signer alone on real files, with three sizes of segment. All files were deleted, or the first or the last; the last was emptied, cut, or put back as it had been a frame earlier; and 0, 1 or 4 more frames were written before the log was read again. In none of the 72 cases did the signer go on without a frame, and it went on in all 9 without damage.

The next start has been run since. In 400 random runs of the simulator, 25 logs lost files just as they were read again. In 20 cases the operator stopped, and all the runs settled with no violation.
On real files, segments were deleted 2,455 times under a log that was being written, and no later start believed a log that lacked its last frame.
