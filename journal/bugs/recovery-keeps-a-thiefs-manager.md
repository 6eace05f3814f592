# Recovery kept a manager that a thief had moved

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** The stolen key had got the manager after its appointment, and the thief moved it on.

**The cause.** Only the appointed version and the newest were read.

**The fix.** Every version since the appointment counts. `ark protect` also says so if a manager that it keeps is not the everyday key's.

**The test.** `TestRecoveryReplacesAManagerThatTheOldKeyHasEverHeld`.
