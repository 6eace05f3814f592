# A liar could depose a leader with large rivals of its reports

**Found by** a tester, a model, at 344c211f, with real processes.

**How it showed.** A liar sent everyone 400 empty reports, and the leader larger rivals of the first eight. The honest leader fell in 15 of 18 attempts. The liar was convicted, and went on.

**The cause.** Each operator heard a seat's reports at a rate, by the sizes of those that it had been shown, and the followers timed the leader by their own count.

Looking for the same mistake found three more ways to depose a leader in the simulator:

- A long run of reports, of which the leader gets the first by a relay. It may go no faster than its followers, so it stays one relay behind.
- Reports that reach a distant leader just before their relays do, so that it never asks for those sooner.
- Prompt receipts for the followers, and rivals without them for the leader, beside one slow operator. The probes then find the leader tardy.

**The fix.** [The leader's duty](../the-leaders-duty.md) goes by the reports that are in its blocks, which all see alike, and the leader takes more than is asked. It asks for relays when one comes close behind the first copy. Probes ignore a seat that has signed rivals.

**The cost.** A liar can put 1.2 s of its rate of reports into the log at once, where it could put 0.3 s. A new leader that has opened its view may be late by 200 ms at a stretch, where it had about 90 ms at first.

**The tests.** In the simulator, `TestAttackByShowingTheLeaderLargerRivals`, `TestAttackByKeepingTheLeaderOneRelayBehind`, `TestAttackByBeatingEachRelayToTheLeader` and `TestAttackByKeepingReceiptsOutOfTheLeadersRivals`. With real operators, `TestNoHonestLeaderIsDeposed` and the gang's aim `topple`.
