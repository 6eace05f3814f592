# When two keys took turns on one keep, a kill in the start of one cost the other its log

**It is fixed.** A tester, a model, found it.

**How it showed.** Kills at 6 of the 56 steps of a new key's first start made the old key's directory count as a copy.

**The cause.** A start stamps its directory, and then sets the other's note aside. After a kill between the two, the next start saw nothing to set aside.

**The fix.** A stamp that is ahead of the keep, whose note is of another log's file, shows that step to be missing.

**The test.** `TestAnInterruptedStartOfOneKeyLeavesTheOtherItsLog`, in internal/store/custody.
