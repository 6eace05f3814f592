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

**What to try next.** Repeat those, with two shards and two wipes, beside a control with no fault, and take a profile.
