# After seven clocks had been a day ahead, allowances did not grow for a day

**It is fixed** under a roster with [the revised rules](../../docs/operator-protocol.md#the-gate).

**Found by** a tester, a model.

**How it showed.** Seven of 13 clocks were a day ahead for 3 s. Once the seats' bursts were spent, every claim was refused, also after a restart of all. Three wrong clocks beside four liars would be enough.

**The cause.** The agreed time is the highest median so far, and a seat earned claims only while that rose.

**The fix.** While nine clocks are over 30 s behind the agreed time, the fold counts how far nine have each advanced, and allowances fill by that too. In the simulator, 40 s then earned 39 claims at one a second.

**What was tried in vain.** To put the time back lets liars beside three wrong clocks earn a day at every swing, as the model shows. To compare each checkpoint's clocks only with the last one's earned 24 to 26 claims, since reports come unevenly.

**The cost.** After such a jump the fold's state has 17 more numbers, which release 691265f4 cannot read. Time that has been counted is earned again if most clocks jump ahead once more. So beside three clocks that stay wrong, four liars can at most double every seat's rate.
The agreed time itself stays ahead until the roster changes, and so do the dates of versions.

**The tests.** `TestAllowancesGrowAgainAfterMostClocksWereAhead` and `TestLiarsEarnNothingBySwingingTheMedian` in internal/core/fold; `TestClaimsGoOnAfterAllClocksWereADayAhead` in the simulator, with a mutation; and three rules of `spec/gate`.
