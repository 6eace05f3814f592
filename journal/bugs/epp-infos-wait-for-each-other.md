# Many simultaneous EPP queries of one name got 2304, though no write was waiting

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Of 2,000 `info` commands for one domain at once, most were told that an earlier write still waited for the registry.

**The cause.** Each query took the name's turn for a lookup of its own. The last ones timed out in that queue, which the gateway took for a write's doing.

**The fix.** The queries that wait at one moment share one lookup, which begins after they have all come. One that times out gets 2304 only if the name has a write.

**The cost.** None.

**The test.** `TestManyQueriesOfOneNameAreAllAnswered` in internal/gateway/epp.
