# After an interrupted copy was moved in on a new machine, the whole copy lost its log

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** After `move out`, a copy to a new machine stopped after the stamp and before the end of the log. `move in` advised copying again. After that, the second `move in` set the whole log aside, "since the operator has been started", which was false. The operator had to rejoin. No saved update was lost.

**The cause.** For a directory with no usable log, a move took the run that the keep knew. A new keep knows none, so the move began a run, which looks like a start.

**The fix.** If a stamp from `move out` is newer than anything that the machine knows, the move goes on with its run. The keep notes how long that stamp says the log was, so a shorter log of the same run is still set aside.

**The tests.** `TestACopyThatWasCutShortMayBeMadeAndMovedInAgain` and `TestACopyThatWasCutShortExcusesNoShorterLog`.
