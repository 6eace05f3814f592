# A second edit of one watch discarded the reports that waited in another

**It is fixed.**

**Found by** a tester, a model, in a fix that had not been released.

**How it showed.** Two watches were stopped with a theft waiting. One was edited twice, and the other, once mended, never reported the theft.

**The cause.** [Each edit replaced one place](second-mended-watch-loses-its-reports.md), and had to guess which.

**The fix.** A place counts for 30 days after its watch has stopped, whatever heirs it has. At first only one with undelivered events did, and a second tester showed that this lost a theft which came while both watches were stopped.

**The cost.** For those 30 days, every edit repeats the reports since that place, and reads the feed again from there. The guess remains for a watch that has been stopped for longer.

**The test.** `TestAWatchWhoseCommandLineIsEditedDeliversWhatWasWaiting`, `TestATheftWhileTwoWatchesAreStoppedReachesBothHoweverOftenOneIsEdited` and `TestAnEditRepeatsNothingFromAWatchThatStoppedLongAgo` in internal/cli/read.
