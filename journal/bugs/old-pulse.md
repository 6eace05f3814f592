# Two new fields kept this build from taking turns with the one before

**Found by** a reader of the documents, who rehearsed an upgrade from 29e3698 on real processes.

**How it showed.** The first operator to be upgraded took every pulse of its peers for malformed, and never returned. By reading, it would also have set aside a log in which the earlier build had noted a forgotten epoch.

**The cause.** The fix for [same-number-end](same-number-end.md) demanded its new field. That for [there-and-back](there-and-back.md) put its own where the earlier build's had been.

**The fix.** A pulse may end before `outset`, and a frame's new field comes after the old one.

The first fix also left out an outset of zero when it wrote a pulse. A field that a later release adds was then read as a short outset, and `TestARollingUpgradeUnderLoad` failed. It is now always written.

**The test.** `TestAFrameIsReadWithEachEndingThatABuildHasWritten` in the signer.

**The cost.** A peer of the earlier build never counts as gathered, so a change of roster must wait until the upgrade is over.

**Since then** protocol 4 has stopped reading such pulses, and their test has gone. `TestEveryFieldTravels` in wire demands that none is read without its end.
