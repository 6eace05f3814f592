# Nothing checked unread pages between starts

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** By reading. A page could go bad at one server after another, until no copy was left.

**The cause.** The check of all pages ran once.

**The fix.** Operators and mirrors repeat it every day, resting for three quarters of the time. It reads through the system's cache, so damage under a cached page is seen only once that page has left the cache.

**The test.** `TestAPageThatNobodyReadsIsFoundDamagedWithinADay`.
