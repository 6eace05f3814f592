# Busy operators are slow to rejoin, and fresh lookups wait for them

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** two checks with real processes on full cores. Six operators [took over 60 s to return](../last-gaps.md), and after power cuts fresh lookups [waited 13 to 52 s](../promises-under-load.md#what-a-power-cut-costs).

**The cause.** An operator that has booted signs no statement until its rejoin is granted, which took four to seven checkpoints. Each of those waits behind the backlog of claims, and nothing puts a rejoin ahead of that. It is not proven that this is the whole cause.

**The test.** `TestFreshLookupsReturnSoonAfterAPowerCutOnBusyMachines` is expected to fail. In a rush on machines that are short of processor, the first fresh lookup came 12.5 s after the boots, and 11.6 s with 344c211f. Idle machines take under 5 s.
