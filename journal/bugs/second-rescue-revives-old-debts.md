# A second rescue emptied allowances that had filled again

**It is fixed.** A tester, a model, found it in the fix of [rescue-refills-allowances](rescue-refills-allowances.md). No release had it.

**The cause.** A survey left its state out if nothing was owed. The plan took that for not knowing, and fell back on the last rescue's debts.

**The fix.** If claims are rationed, a survey always has the state at its checkpoint.

**The test.** `TestASecondRescueRevivesNoDebtThatHasBeenEarnedBack`, in internal/server/rescue.
