# The manual's way back to the last release gave up the data, and still did not start

**It is fixed.** A tester, a model, found it.

**The cause.** One file that 691265f4 refuses is the keep's `quotas`, and the steps spoke only of the data directory.

**The fix.** They say to move that file away too. No test covers the manual's words here.
