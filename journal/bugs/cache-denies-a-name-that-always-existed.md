# The DNS gateway's cache denied a host that was always served

**It is fixed.** It was found by a tester, a model.

**How it showed.** With `--cache`, a name moved to a manager or a server whose name was cached from before. Its line passed for lapsed.

**The cause.** Names that were cached at different times were put together.

**The fix.** A manager or a server's name is cached apart for each record that refers to it, and only after a lookup of that record. To look again only when a line seems lapsed would have missed a record that moves between an owner and its manager.

**The cost.** Customers no longer share their manager's entry: each takes one more lookup in each period of the cache, and one more entry.

**The test.** `TestTheCacheGivesNoAnswerThatWasNeverTrue`.
