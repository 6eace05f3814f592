# `ark watch` did not report what a manager had done, if it had been dismissed since the last look

**It is fixed.** A tester, a model, found it with real processes.

**The symptom.** While no watch ran, or between two looks, a manager was appointed, was edited or changed hands, and was dismissed. The watch showed nothing of the manager's versions, though DNS had served them.

**The cause.** A watch followed only the names that the newest version of a watched name referred to.

**The fix.** A look also follows the names that any version which it has passed refers to, and drops them once it has read them.

**The cost.** That one look may also report versions that the manager wrote after its dismissal. Two names can lie in different shards, so nothing orders their versions.

**The tests.** `TestWatchReportsWhatAManagerDidBeforeItWasDismissed` and `TestWatchFollowsAManagerThatCameAndWentOnlyOnce`.
