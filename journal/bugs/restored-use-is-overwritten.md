# A backup of today's `use-*` file, put back under a running operator, was written over at the next claim

**It is fixed.** A tester, a model, found it on real processes. 691265f4 has it too.

**How it showed.** A keep with 100 claims was lost. After one more claim the backup was copied in, and the statement showed 100. After another it showed 2.

**The cause.** The operator read a day's file once, and then replaced it from memory. The manual did not say how to put a backup back.

**The fix.** Before it adds to a day, the operator reads the file again, and takes the larger count for each sponsor and hour. It cannot add the two, since the copy may be an older one of the same file. The manual says to restore before claims are taken, which loses nothing.

**The cost.** One small read for each write that bills. In an hour that both copies have, the smaller count is not billed: the tester's run bills 101 of 102.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so an operator no longer writes such files, and needs no backup of its bills: `TestEveryOperatorHasEachHoursBillThoughTheSeatHasLostBothDirectories` in internal/server/operator.
