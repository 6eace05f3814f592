# To mend a watch's command discarded the alerts that were waiting

**Found by** two testers, both models, at 344c211f. One called it mended-exec-loses-the-report.

**How it showed.** A watch's `--exec` was misspelt while a name was stolen. Restarted with the right command, it reported nothing, and sent a heartbeat.

**The cause.** Its place was filed under a hash of its whole command line.

**The fix.** A command line that has no place yet begins, for each name and word, at the earliest point that another place in the home holds. It records which places it began from, so that one which was left long ago is not replayed at every edit. One shared place for each name would be simpler, but a watch that works would then move it past what a broken one has yet to deliver.

**The cost.** After a change of flags a report may be repeated.

**The test.** `TestAWatchWhoseCommandLineIsEditedDeliversWhatWasWaiting`.
