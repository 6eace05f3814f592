# A lapsed name server stopped a recovery

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** The protected name had a delegation of its own that had lapsed, and `ark protect` said that the manager's records could not be copied.

**The cause.** The copy was judged as if no server had lapsed.

**The fix.** It is judged with the same lapses as the original.

**The test.** `TestRecoveryReplacesAManagerThatTheOldKeyHasEverHeld`.
