# `ark status` and an alert said that a wiped operator in a draw answers no lookups, though it does

**It is fixed.** A model found it by reading.

**The cause.** An operator that has [lost its disk within a window](wipes-in-an-adjourned-window.md) reports itself as not yet granted until the draw, so that nobody stops another. It has been granted, and answers. The texts for that flag were written for a booted operator alone.

**The fix.** `ark status`, its help, `ArkOperatorNotGranted` and the metric's help say what holds for both: the operator still counts as a fault. The message on the wire does not tell the two apart, and has not changed.

**The test.** `TestStatusSaysOfAnUnprovenOperatorOnlyWhatHoldsForAWipedHolderToo`, in internal/cli/read.
