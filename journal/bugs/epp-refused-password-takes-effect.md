# A new EPP password that got 2400 took effect at the next restart.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The sync of the gateway's directory failed during a login with `<newPW>`. The old password worked until the restart, and then got 2200.

**The cause.** The new file had been renamed into place before the sync failed.

**The fix.** The gateway writes the old file back. If that fails too, no result code is true, so it logs that and hangs up.

**The test.** `TestANewPasswordThatIsRefusedNeverTakesEffect`.
