# An operator could not be moved off a full disk

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** An operator stopped for want of room, and `ark operator move out` failed for the same reason.

**The cause.** The move replaces three small notes, and each replacement needs one free block for a moment.

**The fix.** It first removes the file `opening`, which says nothing of a copy, and which the next start makes again.

**What is left.** A rollback guard on another disk that is full still stops it.

**The test.** `TestScripts/full-disk` in cmd/ark.
