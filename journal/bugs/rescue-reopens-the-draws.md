# After a rescue, a registry whose draws were over held another window

**It is fixed.** A tester, a model, found it.

**How it showed.** Claims waited for a draw that their clients did not expect, and ended as unknown.

**The cause.** A restart had the time 0, which is before the opening.

**The fix.** If the roster has an opening or draws, or any seat has debts, a marker carries the agreed time over.

**The test.** `TestARescueHoldsNoMoreDrawsOnceThoseAreOver`, in internal/server/operator.
