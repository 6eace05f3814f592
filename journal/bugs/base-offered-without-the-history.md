# An operator that had lost a file of its archive still vouched for the history

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A real operator that had lost one archived file took minutes to mend it. The ledger's own test then showed that it offers its base meanwhile. An offer says that its maker [holds every page](../../docs/history.md#a-newcomer), so a newcomer could vote early with too few copies left.

**The fix.** A ledger offers no base while it knows of a page that it lacks. At first it knew that only once a reader or the daily check had met the page, and a deleted file that was still open was never missed. Now it compares each file's size with its table of pages, at a start and then each minute, and offers nothing before the first comparison.

**The cost.** One opening of each file a minute, or less often if that takes over a hundredth of the time.

**What is left.** Bytes that go bad inside a file are found by the daily reading.

**The tests.** `TestALedgerThatHasLostAFileOfItsArchiveOffersNoBase`, `TestNoBaseIsOfferedBeforeTheFilesOfTheHistoryAreKnownToBeThere` and `TestAFileThatIsDeletedWhileTheLedgerRunsIsMissedAndMended` in internal/store/ledger.
