# An upgrade from release 691265f4 during draws could stop checkpoints, and convict honest operators

**It is fixed.** No release had it.

**Found by** a tester, a model, on real processes of both releases. It came with the second cure of [booted-operator-loses-the-draw](booted-operator-loses-the-draw.md).

**How it showed.** Five honest operators had yet to upgrade, beside four liars, and another booted in a window. No more checkpoints were certified. Once the five had upgraded, `ark evidence` accused them of signing two entries for one checkpoint. By counting, liars could then hold certificates of both.
By reading, two liars can bring it about with no boot, and a stranger's spoilt envelopes with no liar.

**The cause.** The older release does not adjourn a window, so the two work out different states at one checkpoint. After its upgrade an operator folds those blocks again, and signs the new result.

**The fix.** Only a roster with the revised rules adjourns a window, and the older release neither votes for such a roster nor takes part in claims under it. The log cannot switch it on: if all 13 seats had to show that they can, one liar could refuse, and if nine had to, four honest ones could be left behind.
An operator also signs no checkpoint unlike the one that its log has under that number. It waits for the certified one, and resumes from that. The cost is that a checkpoint which five operators have got wrong is never certified, and needs a rescue.

In one run on real processes, a half-upgraded registry went through a draw with a boot beside four liars. In another, one operator was left on the older release under the revised rules, and was upgraded after a window had been adjourned. Nobody was convicted in either.

**The tests.** `TestAnOperatorSignsNoSecondEntryForACheckpoint` and `TestNoWindowIsAdjournedUnderARosterThatTheLastReleaseRuns` in internal/core/fold.
