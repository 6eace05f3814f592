# A second edit of one watch discarded the reports that waited in another

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** Two watches were stopped with a theft waiting. One was edited twice, and the other, once mended, never reported the theft.

**The cause.** [Each edit replaced one place](second-mended-watch-loses-its-reports.md), and had to guess which.

**The fix.** A place notes whether events are waiting in it. If so it counts for 30 days after its watch has stopped, whatever heirs it has.

**The cost.** For those 30 days, every edit repeats the reports since that place, and reads the feed again from there. The guess remains for a theft that comes while both watches are stopped.

**The test.** `TestAWatchWhoseCommandLineIsEditedDeliversWhatWasWaiting` and `TestAnEditRepeatsNothingThatWasDeliveredOrHasWaitedTooLong` in internal/cli/read.
