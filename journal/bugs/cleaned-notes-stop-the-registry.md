# A restart counted as a boot after `/dev/shm` had been cleaned

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The notes in memory were deleted under running operators, as systemd does at a logout. Five plain restarts then stopped the registry until people vouched.

**The cause.** The operator went on writing to the deleted file.

**The fix.** It looks for its note twenty times a second, and as it stops, and makes a missing one again. A note that is deleted while the operator is stopped cannot be told from a boot.

**The test.** `TestANoteThatIsDeletedUnderARunningOperatorIsMadeAgain`.
