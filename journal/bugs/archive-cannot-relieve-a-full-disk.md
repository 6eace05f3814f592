# An archive took nothing from a disk that had no room for a base

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The disk had fallen below 512 MiB, so the bases were deleted. An archive was named, and stayed empty.

**The cause.** Only a base let a file go, and a base needed room.

**The fix.** The oldest files also go while the disk has less than 1 GiB free, or if that makes room for the base that is due. [The decision](../archive.md) has the options. 

**The cost.** Until there is a base, votes read some records from the archive.

**The test.** `TestAnArchiveRelievesADiskThatHasNoRoomForABase` in internal/store/ledger.
