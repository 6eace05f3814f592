# Of two watches that were mended in turn, the second lost its waiting reports

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** One home had a watch for mail and one for a pager, and a theft waited in both. Only the first to be mended delivered it.

**The cause.** [A new place](watch-loses-its-place.md) became the heir of every other, and those then counted no more.

**The fix.** It still begins at the earliest of them, but for each name and word it replaces only the one that has been still for longest.

**The cost.** If two watches are merged into one, later edits may repeat reports. This [was not enough](mended-twice-loses-the-other-watch.md).

**The test.** `TestEachOfTwoWatchesThatAreMendedInTurnDeliversWhatWasWaiting` in internal/cli/read.
