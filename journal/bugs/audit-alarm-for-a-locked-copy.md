# `ark audit --follow` exited with 8 if it could not open its own copy

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** It was killed and started again 25 times. Twice the old process still held the copy, and the new one exited with the code of a second history.

**The fix.** A copy that cannot be opened is a local problem, with the code 1.

**The test.** `TestACopyThatIsInUseIsNoFaultOfTheRegistry` in internal/cli/read.
