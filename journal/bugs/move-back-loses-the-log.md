# Moving back from a place that never started cost the operator its log

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Within one machine: `move out` at A, a copy to B, `move in` and `move out` at B, and `move in` at A. A's log was set aside, "since the operator has been started", which was false.

**The cause.** `move out` began a new run in the keep, which looked like a start. So did `move in` at a directory that had no usable log.

**The fix.** Both steps go on with the run of the last start, by one rule. The keep holds its note of the log's length through a move, so a snapshot of that run which lacks a frame is still set aside.

**What is left.** After `move in` at B and then at A, B counts as a copy. Another `move in` at B sets its log aside, but A keeps its own.

**The tests.** `TestOnlyAStartMakesTheOriginalOfAMoveOld` and `TestNoMoveExcusesASnapshotThatLacksAFrame`.
