# An upgrade from release 691265f4 during draws can stop checkpoints, and convict honest operators

**It is open.** It cannot happen if all operators upgrade before the draws begin, or none until they have ended.

**Found by** a tester, a model, on real processes of both releases. It came with the fix of [booted-operator-loses-the-draw](booted-operator-loses-the-draw.md), which is kept since that bug gives names away for good, and no care prevents it.

**How it showed.** Five honest operators had yet to upgrade, beside four liars, and another booted in a window. No more checkpoints were certified. Once the five had upgraded, `ark evidence` accused them of signing two entries for one checkpoint. By counting, liars could then hold certificates of both.
By reading, two liars can bring it about with no boot, and a stranger's spoilt envelopes with no liar.

**The cause.** The older release does not adjourn a window, so the two work out different states at one checkpoint. After its upgrade an operator folds those blocks again, and signs the new result.

**Cures that were weighed.** None was built.

| Cure | Verdict |
|---|---|
| Adjourn only once all seats have shown in the log that they can | One liar could pose as the older release, and have the first bug back |
| The same with nine seats | Four liars and five upgraded operators would leave four honest ones behind |
| An operator refuses to sign a checkpoint unlike the one in its log | Nobody is convicted, but neither checkpoint may ever have nine signers, and only a rescue would help |
| A rule of the roster switches adjourning on | The one to try. Every verifier needs the new field, and older readers could not read such a roster |

**The test.** `TestNoWindowIsAdjournedUnderARosterThatTheLastReleaseRuns` in internal/core/fold is expected to fail.
