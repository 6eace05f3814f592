# A mirror's two listeners took all of its files

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** With a limit of 4,096 files, a dozen addresses made a mirror exit with "too many open files".

**The cause.** Each gate kept a reserve for the disk, but counted only its own connections.

**The fix.** All gates of a process share one count. A gate also has no more places than there are files for, and a mirror's two have half each.

**Tests.** `TestTwoGatesOfOneProcessTogetherLeaveFilesForTheDisk` and `TestPlacesRunOutBeforeFilesDo`.

**The cost.** An operator has fewer than the default places below about 19,500 files, and a mirror that serves HTTP below about 38,000. The units allow 65,536.

**Tried against it.** With the shared count alone, the files ran out before the places did. A gate then cannot make room, so six addresses could have it hang up on everybody, peers included.

**A second reader** read the counts for the lobby and for dismissed connections, and found none that a stranger can hold beyond its gate's share.

**What is left.** Trusted addresses have no places, and can still take every file that is not reserved.
