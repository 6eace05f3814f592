# A browser that was killed forgot that a transfer had been sent

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Chromium was killed 15 s after the owner had stopped waiting. The restarted page did not mark the name as having a change that is not confirmed.

**The cause.** The note was only in `localStorage`, which a browser writes to its disk late. So were notes of claims, and the changes of roster.

**The fix.** [All of those have a copy](../../js/page/durable.js) in IndexedDB, from which the page restores them as it starts. A record leaves once its note is on the disk.

**The cost.** One sync before each write. If the database is blocked, or does not answer in five seconds, the page goes on without it.

**The test.** `TestASentTransferOutlastsACrashOfTheBrowser` in internal/gateway/web.
