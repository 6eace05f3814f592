# Liars can keep a name from being read while the log stands still, if its owner has signed rival updates

**It is open.** Nothing is lost, and no answer is wrong. It is what remains of [rivals-in-a-standstill](rivals-in-a-standstill.md).

**Found by** the model that fixed that bug, in the simulator.

**The cause.** Liars show one update to five honest operators and its rival to the other four. With the liars' own marks the first has nine, and the five endorse it. The liars keep their endorsements to themselves, and the four may give none.

**Why no answer is safe.** If the liars have endorsed it, the update is certified, and the version before is stale. If four of the five endorsers are the ones who lie, it may yet lose. A reader sees the same in both cases.

**What was tried.** The wait that cures the other bug does not help here, since each operator has marked only one record.

**What to try next.** The four could endorse it too, if the fold did not add up first marks and later ones. That changes the fold for every registry, and they would have to be shown the liars' reports.

**The test.** `TestANameWithRivalUpdatesIsReadBesideLiarsWhileTheLogStandsStill` in the simulator is expected to fail.
