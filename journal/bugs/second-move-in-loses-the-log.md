# After an interrupted copy is moved in on a new machine, the whole copy loses its log

**It is open.**

**Found by** a tester, a model.

**How it showed.** After `move out`, a copy to a new machine stopped after the stamp and before the end of the log. `move in` advised copying again. After that, the second `move in` set the whole log aside, "since the operator has been started", which was false. The operator had to rejoin. No saved update was lost.

**The cause.** For a directory with no usable log, `runOfMove` took the run that the keep knew. A new keep knows none, so the move began a run, which looks like a start.

**The tests.** `TestACopyThatWasCutShortMayBeMadeAndMovedInAgain` and `TestACopyThatWasCutShortExcusesNoShorterLog`.
