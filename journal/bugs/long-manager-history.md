# A new gateway answered SERVFAIL for a while if a name's manager had written thousands of versions

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** With 10,000 versions since the appointment, and 100 ms for each page of 256, the first query's two seconds were not enough.

**The cause.** An `$INCLUDE` line lapses with a release, and only the whole history shows that there was none. Each page waited for the digest in the one before.

**The fix.** Seven further pages are read beside each one, by version alone. What a page shows is filed under its own digest, so the walk never comes to a forged one. Those 40 pages take five round trips.

**The cost.** Up to 16 more requests at once for a gateway, and up to seven pages in vain beyond a release.

**What is left.** The time still grows with the history. By arithmetic the first query fails from 40,000 small versions or 10,000 large ones, and sooner if servers hold the gateway to their budgets.
The walk keeps its progress, and `ark appoint` starts the count again. Only a new format, in which a record names the last release, would lift the limit.

**The tests.** `TestAManagersLongHistoryIsJudgedWithinOneQuery` in internal/gateway/zone, and `TestAForgedPageThatIsReadAheadDoesNotHideARelease` in client.
