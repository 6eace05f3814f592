# EPP's `poll` did not tell of changes to a managed name's plan.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A plan was changed elsewhere and then released, and no message came.

**The cause.** The follower matched records only to domains of the same name.

**The fix.** A stored domain names its plan, and is read again when the feed brings that.

**The test.** `TestPollTellsOfChangesToAPlan`.
