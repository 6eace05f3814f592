# An EPP backup from before the second directory stopped a start

**It is fixed.** It was found by a tester, a model.

**How it showed.** `--dir` came back from a backup of 95d457b7, beside a current `--copy`. The gateway asked which to discard.

**The cause.** An old store was given a random first run at each start, which the copy could not know.

**The fix.** A store that counts no transactions gives way to one that has come from such a store and has run since, for the same registry and key. An id derived from its contents would have matched only a backup from the very moment of the upgrade, and no copy that exists already.

**The cost.** An old store that went on being used beside a trial of the upgrade is taken for a backup too. So it is kept for good, and the log says where.

**The test.** `TestABackupFromBeforeThereWereTwoStoresIsFilledFromTheCopy`.
