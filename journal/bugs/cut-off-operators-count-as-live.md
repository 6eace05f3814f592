# Operators that could reach no quorum counted as live and ready

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Four lost their paths to the other nine. `ark status` counted 13 live, so `ark roster submit` replaced a fifth seat, and writes stopped.

**The cause.** Clients counted the word "live" alone, and `/readyz` remembered for ever that it had once heard a quorum.

**The fix.** `Client.Status` gives the state "cut off" to an operator that hears from no quorum although a quorum is live. `ark status` and the guard of a change of roster both go by that. `/readyz` needs a quorum at that moment, so it fails at every operator in an outage.

**The test.** `TestAnOperatorThatHearsFromNoQuorumOfThoseWhoAreLiveIsCutOff` and `TestAnOperatorIsReadyOnlyOnceItIsProven`.
