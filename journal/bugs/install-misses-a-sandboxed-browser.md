# `ark browse --install` did not see a browser that ran in a sandbox

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Firefox ran with process ids of its own. The install said "Set up", and Firefox wrote its old settings back when it ended.

**The cause.** The install looked up the process id of the profile's link in its own `/proc`.

**The fix.** It also tests the locks that a running browser holds: Firefox's on `.parentlock`, and Chromium's on its databases. Chromium's socket would not do, since it lies in a `/tmp` that a sandbox may not share.

**The cost.** None.

**The test.** `TestNothingIsChangedIfAnythingStandsInTheWay`, in internal/gateway/browsers.
