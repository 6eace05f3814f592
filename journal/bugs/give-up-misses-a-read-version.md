# After a rescue, `ark renew` put back a version that the guard and `--give-up` had not seen

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `ark updates` confirmed a delete, and `ark renew` then undid it with a left-out version that the server had only read.

**The cause.** [The file of such a version](updates-hide-a-change-from-watch.md) was hidden from everything but `ark renew`.

**The fix.** It is hidden only from the watch. The guard and `ark renew --give-up` treat it as any other certificate.

**The cost.** None.

**Since then** [one guard for lost writes](next-write-takes-a-lost-version.md) has replaced this one, and only `ark submit` puts a write back. A write is given up by removing its file. The test is `TestALostVersionThatWasOnlyReadStopsWritesUntilItIsGivenUp` in internal/cli/own.
