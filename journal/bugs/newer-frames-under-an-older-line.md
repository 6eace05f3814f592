# Just after an upgrade, the older program took the log for damaged

**It is fixed.**

**Found by** a model that read the manual against the code, and then tried it on real processes.

**How it showed.** An operator of 691265f4 was upgraded, and taken back a few seconds later. The older program should name the newer format, leave the file alone and exit with 2 (P112). It called the log damaged, set it aside and rejoined. Nothing was lost.

**The cause.** Frames of version 4 were appended to the last segment, whose first line said version 3, until that segment ended.

**The fix.** A segment of version 3 that has frames takes no more. The same steps now end with "unknown format". A segment that a crash has left with its first line and no frame still takes one frame.

**The cost.** None.

**The test.** `TestALogOfVersion3GoesOnInASegmentOfTodaysVersion` in internal/store/wal.
