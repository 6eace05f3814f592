# An interrupted `ark protect` could not be finished

**It is fixed.** It was found by a tester, a model.

**How it showed.** After Ctrl-C during the last write, the second run said that nothing was written, though the name now depended on the spares. A name with 100 records failed halfway.

**The cause.** The plan was made before the pending write was settled, and had no case for a name that those spares protect already.

**The fix.** The pending write is settled first, and the plan is whatever is left between the registry's state and the goal. That also covers [recovery](../what-is-served.md#protection). The name's new text is checked before anything is written.

**The test.** `TestAProtectionWhoseLastWriteWasSavedUnseenIsFinished`, `TestAFullNameAndOneWithALapsedServerAreProtected` and `TestAProtectedNameTakesEverydayEditsAndSurvivesATheft`.
