# After seven clocks have been a day ahead, allowances do not grow for a day

**It is open.** A change of roster ends it.

**Found by** a tester, a model.

**How it shows.** Seven of 13 clocks were a day ahead for 3 s. Once the seats' bursts were spent, every claim was refused, also after a restart of all. Six wrong clocks did no harm. Three beside four liars would be enough.

**The cause.** The agreed time is the highest median so far, and a seat earns claims only while that rises.

**No fix has been tried.** Allowances could go by the median itself. That changes the fold, so all operators must begin at one point in the log. And with three wrong clocks, liars could then swing the median to refill their bursts at will.

**The test.** `TestAllowancesGrowAgainAfterMostClocksWereAhead` is expected to fail.
