# A forged block whose reports were out of order crashed an operator

**Found by** [the fourteenth attack](../attacks-on-the-fixes.md#the-fourteenth), in the simulator.

**How it showed.** An operator had been cut off through five changes of key. Those keys and the liars decided a block for it that skipped some of a seat's reports, and it panicked.

**The cause.** As in [unsigned-header](unsigned-header.md), a block that was fetched was trusted to have been checked by five honest operators.

**The fix.** A block is decided only if it follows its parent.

**The test.** `TestALaggardOutlivesAForgedBlockWhoseReportIsOutOfOrder` in the simulator.

**The cost.** One more pass over each block's reports.
