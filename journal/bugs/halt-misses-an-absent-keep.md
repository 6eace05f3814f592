# An operator that halted while its data and keep were unmounted could vote again after a reboot

**It is fixed.** A tester, a model, found it.

**How it showed.** A party ran `ark rescue halt` while the volume with both directories was not mounted, and got a survey. With the volume back, its operator signed a new claim. [Five such parties](halt-misses-an-absent-volume.md) can lose a saved write.

**The cause.** The halt was noted in the two directories and in memory. A mount hides the first two, and a boot clears the third.

**The fix.** A halt without a log also writes a notice beside the configuration file. A data directory that has not heeded that notice is halted as it is opened, once.

**The cost.** Two small files.

**What is left.** If the command cannot write beside the configuration, it warns. A halt that is given another copy of the configuration leaves its notice beside that.

**The test.** `TestAVolumeThatWasAbsentWithItsKeepIsHaltedAfterABootToo` and `TestANoticeHaltsNoDirectoryThatIsBegunAfterIt`, in internal/store/custody.
