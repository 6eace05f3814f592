# When `ark set` took a domain off its plan, a lost EPP store dropped its lock.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The delete got 1000. A restored store brought back a lock that had been removed.

**The cause.** The notes were in the plan, and the gateway replayed only the plan of the newest version.

**The fix.** It also replays the stored plan, and the last that the missed versions name. An empty store still misses one that has been released or given away since.

**The test.** `TestADomainThatHasLeftItsPlanHasThePlansLastLocks`.
