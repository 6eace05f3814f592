# `ark status` called operators without ledgers up to date

**Found by** a tester of the operator's tools, and then shown on real processes.

**How it showed.** Two operators that had lost their ledgers were the only ones running. `ark status` ended with "0 of 13 live; 2 up to date, at checkpoint 0".

**The cause.** Any operator that was near the newest checkpoint shown counted as up to date, however old that was.

**The fix.** Only live operators count. If there are none, the command says that none is known to be up to date, and gives the newest checkpoint that was shown.

**The test.** `TestAnOperatorThatHasLostItsLedgerIsNotCalledUpToDate`.

**The cost.** An operator that has the newest checkpoint and is still starting is no longer counted, in the text or in `current` in JSON.
