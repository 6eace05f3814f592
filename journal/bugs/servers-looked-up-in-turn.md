# The names of a delegation's servers were looked up one after another

**It is fixed.** It was found by a tester, a model.

**How it showed.** Between continents, a delegation into 13 names got SERVFAIL in 2 of 3 queries.

**The cause.** Each lookup waited for the one before.

**The fix.** The DNS gateway has up to 16 under way for a query, and other readers 64.

**The test.** `TestTheNamesOfADelegationsServersAreLookedUpSideBySide`.
