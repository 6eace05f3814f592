# An archive that was named after a start from a base stayed empty, and the data disk filled

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The operator measured the archive's room, copied its history to the data disk, and exited at every start.

**The cause.** The archive came into use only as a base was adopted, and two functions chose the disk.

**The fix.** The copying of the history brings the archive into use. `dirOf` alone chooses a file's disk, and `roomFor` measures that one.

**The test.** `TestAnArchiveThatIsNamedLateTakesTheHistory` in internal/store/ledger.
