# Operators that are short of processors may not recover from an outage while the load lasts

**It is open.** It has not been shown with a load that was carried before the outage, and so has no test.

**Found by** a tester, a model. With 26 operators on 3 or 4 shared cores, the registry was not ready 90 s after eight of them had restarted. No answer was wrong.

**What was tried.** Eight of 13 operators were killed and restarted under load, in one run each.

| Where | Load | Result |
|---|---|---|
| Real processes on 3 cores, of which they kept 2.5 busy | 60 writes a second | None was refused, and all was as before within 8 s of the restart |
| Real processes on 2 cores | 300 writes a second | Claims took 8 s before the outage, and 10 s after it |
| The simulator, with 13 ms for each piece of background work | a fifth of a landrush | It recovered |
| The same, with 14 or 15 ms | the same | Claims went unanswered with no outage too |

So each run that did not recover had too few processors for its load anyway. **The cause** of the tester's runs is unknown.

The tester's case was then repeated with no other work on its cores: 26 operators and their load on 3 cores, two parties wiped, and eight killed for 3 s. Each row has six runs, half of them of release 691265f4.

| Writes a second | Claims' median before the faults | From 30 to 45 s after the restart | Failed then |
|--:|--:|--:|--:|
| 20 | 1.2 to 1.6 s | 1.1 to 1.3 s | under 1% |
| 120 | 2.2 to 8.2 s | 1.5 to 2.3 s | under 1% |
| 480 | 6.3 to 12.2 s | 5.9 to 12.1 s | under 1% |

All recovered, and so did twelve runs at loads in between. The runs had 11 to 48 changes of view each.

**What to try next.** The same beside other work that takes the cores in bursts, as on the tester's machine.
