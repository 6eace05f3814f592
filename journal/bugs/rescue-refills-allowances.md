# A rescue refilled every seat's allowance

**It is fixed.** A tester, a model, found it.

**How it showed.** All 13 seats spent their 10 claims of the day. After a rescue the log gave each its 10 again.

**The cause.** A restart has no state of the fold, and the allowances are in that state.

**The fix.** A survey has the state at its checkpoint, which that checkpoint's hash proves. The plan puts the newest one's debts into a marker, and the restart's first epoch begins with them. To begin with empty allowances would have been simpler, but would take from sponsors what they had saved up.

**The cost.** What was spent after the last checkpoint is forgiven. An earlier release would ignore the marker, and so [must refuse the plan](old-release-in-a-rescue-is-convicted.md).

**The test.** `TestARescueDoesNotRefillTheAllowances`, in internal/server/rescue.
