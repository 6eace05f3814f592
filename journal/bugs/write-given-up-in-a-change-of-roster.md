# A write was given up while the roster changed

**Found by** `TestARollingUpgradeUnderLoad`, once, on a machine with ten times more work than cores.

**How it showed.** A claim began just as a new revision of the rules took effect. After 0.9 s `Submit` said that too few operators were available, and that the outcome was unknown. Other clients' claims were saved half a second later.

**The cause.** Every operator is not ready for a moment between two rosters. The client gave a write up once nine seats had refused it for that, even if other seats had taken it meanwhile. The recording does not show whether any had in this run.

**The fix.** It gives up only a write that no seat holds.

**The cost.** In an outage, a liar that takes a write and stays silent delays the error until it is timed out.

**What is left.** If the moment lasts while nine seats are asked in turn, which takes about 0.6 s, `Submit` still gives up. The moment took under 0.1 s in that run's logs. `Save` tries again by itself.

`ark status` sees that moment too, and calls operators cut off. `TestASwitchOfRevisionWaitsForTheLastOperator` asked at once, and failed in 16 of 200 runs on full cores, as it does at 344c211f. It and the test of a daily budget now allow 5 s for the first good status. Operators that stayed present across a change would need no such wait.

**The test.** `TestAWriteThatASeatHoldsIsNotGivenUpForEarlierRefusals`.
