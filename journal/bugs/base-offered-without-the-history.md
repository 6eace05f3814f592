# An operator that had lost a file of its archive still vouched for the history

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A real operator that had lost one archived file took minutes to mend it. The ledger's own test then showed that it offers its base meanwhile. An offer says that its maker [holds every page](../../docs/history.md#a-newcomer), so a newcomer could vote early with too few copies left.

**The fix.** A ledger offers no base while it knows of a page that it lacks.

**What is left.** It knows only once a reader or its background check has met that page. `ark_operator_history_missing_bytes` stays 0 for such a loss.

**The test.** `TestALedgerThatHasLostAFileOfItsArchiveOffersNoBase` in internal/store/ledger.
