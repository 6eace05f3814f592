# A rolling restart raised `ArkLeadersChanging`

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Each leader handed over to the seat that restarted next, which made 13 views.

**The cause.** The alert counted every change of view.

**The fix.** It leaves out the views that ended because their leader was leaving.

**The test.** The series "upgraded" in deploy/alerts_test.yml.
