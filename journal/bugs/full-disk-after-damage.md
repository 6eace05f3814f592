# Repair needed room for a second ledger

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** After one bad byte near the start of `ledger-pages`, a server on a disk that was more than half full did not start. The half of a copy also stayed, and kept the disk full for the operator's other shards.

**The cause.** Everything from the first bad page on was copied aside before it was dropped.

**The fix.** Only the bad page is copied, and it is [mended in place](rot-in-every-ledger.md). A copy that does not fit is removed.

**Tests.** `TestRepairNeedsNoRoomForASecondLedger`, with a bad byte and with a blank sector, and `TestACopyAsideThatDoesNotFitLeavesTheDiskAsItWas`.

**The cost.** The file of pages no longer only grows. A crash in the middle of a repair leaves the page damaged, to be mended again.

**An independent attempt to break it** found nothing in [random runs with crashes and concurrent writers](rot-in-every-ledger.md). Those had room on the disk; by reading, a repair copies at most one reply of 1 MiB at a time, and a start at most 32 MiB of a torn tail.

**What is left.** Pages that a rescue gives up, or that retired keys have forged, are not damage, and are still copied aside whole. A forged ledger so needs room for its own copy.
