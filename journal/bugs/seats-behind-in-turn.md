# An edit gave up while the operators restarted in turn

**It is fixed.** It lost nothing: the caller was told, truly, that the outcome was unknown.

**How it showed.** `TestRacingEditsLoseNothingWhileOperatorsRestart` failed once, with an unknown outcome and the reason that the version before was not certified. It passed the next 50 runs. The cause below was found by reading, and that run was not reproduced.

**The cause.** A client gave an update up once a quorum of seats had said that they knew no version before it. At any one moment that cannot be said of a certified version, but the client asks the seats one after another.
An operator that restarts resumes from its checkpoint, and takes writes as soon as it is in touch with a quorum, before it has folded the later blocks again. Among four operators, one that lags and two that restart in turn are enough.

**The fix.** A caller that is willing to wait makes a fresh lookup at that point, and sends the record again if the version before is there. To have a seat say "not ready" until it has caught up would have needed a rule for when that is, and would not cover one that merely lags.
To go on for ever would hold up a caller whose draft follows a version that does not exist.

**The test.** `TestAnEditOutlastsSeatsThatAreBehindOneAfterAnother` gives the same error without the fix.
