# A mirror did not log another history at a witness that was failing already

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A mock witness answered 404, as one does until it is given the log's key, and then that it had signed another history. Only the first was logged. It was not shown on separate processes.

**The cause.** The mirror logged only the first of a run of failures.

**The fix.** Another history is logged once, whatever came before it.

**The test.** `TestAnotherHistoryIsLoggedThoughTheWitnessWasFailingBefore` in internal/gateway/tlog.
