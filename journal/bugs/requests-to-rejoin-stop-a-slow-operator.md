# Liars' requests to rejoin could stop an operator whose disk was slow

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Four liars asked for a new life after each checkpoint, while an honest operator's syncs hung for two or three seconds. It exited with "an integer or a length is 20, and its limit is 16".

**The cause.** The operator queued every request for its next report, and a report has room for 16. Only the encoder knew that, and a frame that cannot be encoded counts as a failure of storage.

**The fix.** It keeps the newest request of each seat, in an array. Reading every other list that an encoder limits found two more kinds. Three senders of changes of roster did not keep to a message's 4,096, and the bound on a bundle that is cut into pieces left out its tags. Neither was seen in a run.

**The cost.** None.

**The test.** `TestAttackByRequestsToRejoinThatPileUpBehindASlowDisk` in internal/lab/sim.
