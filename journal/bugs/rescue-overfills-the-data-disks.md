# After a rescue, operators with archives filled their data disks with the history

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Five operators had data disks of 37 MB for a history of 41 MB. After the rescue they exited at every start, and no write was saved. Now one is saved after 3 s.

**The cause.** A rescue never has nine offers of a base, and a download without one wrote only to the data disk.

**The fix.** Every download, and `ark rescue apply`, moves the oldest files to the archive whenever the data disk runs short. [The decision](../archive.md) has the options. 

**The cost.** Until the operator has made a base, its votes read some records from the archive. It downloads the history although its archive has it.

**The test.** `TestADownloadWithoutABaseNeedsNoRoomForTheHistoryOnTheDataDisk` and `TestADownloadIntoTheArchiveSurvivesEachStep` in internal/store/ledger.
