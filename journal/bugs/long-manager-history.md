# A new gateway answers SERVFAIL for a while if a name's manager has written thousands of versions

**It is open.**

**Found by** a model that read the documents.

**How it shows.** With 10,000 versions since the appointment, and 100 ms for each page of 256, the first query's two seconds are not enough. The walk keeps its progress, so a later query succeeds. `ark appoint` starts the count again.

**The cause.** An `$INCLUDE` line lapses with a release, and only the whole history shows that there was none.

**No fix has been tried.** Storing the walk's result would help after a restart, but not a new gateway. A whole fix needs the newest record, or its proof, to name the last release, which is a new format.

**The test.** `TestAManagersLongHistoryIsJudgedWithinOneQuery` is expected to fail.
