# `ark operator vouch` reported success for an emptied or copied directory

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Once its operator had started, such a directory was vouched for, and stayed `recovering`. Five administrators were told that they had ended an outage which needed a rescue.

**The cause.** The start had begun a new log, marked as lost. The command asked only whether there was a log that nothing accused.

**The fix.** `vouch` also reads the log, and refuses one that is damaged or marked as lost. Every command takes the rest from one `custody.Verdict`.

**The test.** `TestNobodyCanVouchForALogThatWasBegunAfterALoss`.
