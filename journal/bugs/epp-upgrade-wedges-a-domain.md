# An EPP domain whose note did not fit refused every update, so its transfer code could not be withdrawn.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A store of 691265f4 had 50 locked hosts in one domain. After the upgrade, even the unlocking of a host got 2306.

**The cause.** The note spelt out each host's name and statuses, and a write was refused whenever it did not fit.

**The fix.** A locked host takes about 16 bytes in place of 80, so those 50 fit. A domain whose note has no room takes every command that adds nothing to the note. One that would add to it gets 2306, since 1000 would promise that it outlives the disk.

**The test.** `TestTheLocksOfManyHostsFitANote` and `TestADomainWhoseNoteHasNoRoomCanStillBeUnlocked`.
