# A lookup kept a watch from reporting a new manager's theft

**It is fixed.** A tester, a model, found it. It shows at 344c211f too.

**How it showed.** While a watch was stopped, its name got a manager, and that was stolen. If a lookup or another watch in that home saw the manager first, the watch reported the appointment, and never the theft.

**The cause.** A name that is not in a watch's place began from the last version that the home had seen.

**The fix.** A manager whose appointment this run has reported begins at the appointed version.

**What is left.** A line that names a name server has no version, so a new server's name still begins from what the home has seen.

**The test.** `TestALookupHidesNoChangeOfAManagerThatWasAppointedWhileTheWatchWasStopped`.
