# An EPP create that had won stayed pending until the quota had filled again.

**It is fixed.** It was found by a tester, a model.

**How it showed.** Creates spent the last of a quota, and won while the gateway was down. After the restart `poll` was silent, and every update got 2304.

**The cause.** A claim's outcome was learnt only by sending it again, which needs an allowance.

**The fix.** A stored claim is settled by a private lookup.

**The test.** `TestACreateThatHasWonNeedsNoAllowanceAndNoKeyToEnd`.
