# Recovery did not show a thief's records

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** The thief added a pin, and gave the manager to a spare. `ark protect` kept it, and showed nothing.

**The cause.** A manager that had only keys which stay was trusted without its history.

**The fix.** Who holds the manager now no longer counts.

**The test.** `TestRecoveryReplacesAManagerThatTheOldKeyHasEverHeld`.
