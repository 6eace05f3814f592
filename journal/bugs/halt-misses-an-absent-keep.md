# An operator that halts while its data and keep are unmounted can vote again after a reboot

**It is open.** A tester, a model, found it. It is fixed unless the machine boots in between.

**How it showed.** A party ran `ark rescue halt` while the volume with both directories was not mounted, and got a survey. With the volume back, its operator signed a new claim. [Five such parties](halt-misses-an-absent-volume.md) can lose a saved write.

**What is fixed.** The note in the machine's memory holds the halt too, and passes it to the directory when that returns.

**Why the rest stays.** After a boot, with the volume mounted, nothing that the command wrote can be seen. Nor may the command refuse, since a party that has lost its machine has the same empty directories, and must give a survey.

**The tests.** `TestAVolumeThatWasAbsentWithItsKeepIsHaltedWhenItReturns`, in internal/store/custody, passes. `TestAVolumeThatWasAbsentWithItsKeepIsHaltedAfterABootToo` is expected to fail.
