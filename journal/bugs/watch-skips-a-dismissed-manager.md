# `ark watch` does not report what a manager did, if it has been dismissed since the last look

**It is open.** The appointment and the dismissal are reported, and the manager no longer serves the name by then.

**Found by** a tester, a model, with real processes.

**The symptom.** While no watch runs, or between two looks, a manager is appointed, is edited or changes hands, and is dismissed. The watch shows nothing of the manager's versions, though DNS has served them. Without the dismissal it does.

**The cause.** A watch follows only the names that the newest version of a watched name refers to.

**A cure** would also read the references of each version that is reported. It has not been tried. Until then, see `ark history` of the manager, or give its name to the watch.

**The test.** `TestWatchReportsWhatAManagerDidBeforeItWasDismissed` is expected to fail.
