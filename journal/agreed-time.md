# Agreed time, and where a new rule of the fold begins

**The problem.** The fold reads no clock, so nothing in the registry had a date. A newcomer could not tell a recent checkpoint from an old one, and paid for a lookup before it could seal. A ration could not start afresh after a quiet day.

**The decision.** Each report carries its author's clock, and a checkpoint's time is the median of the 13 newest. A leader's own timestamp, checked by the voters, was the alternative. It would have made a vote depend on a clock, so that five wrong clocks could stop the log. With the median a wrong clock stops nothing.

The time never goes back, except where the roster changes. Four liars and three wrong clocks could otherwise put it a century ahead for good.

Revision 4 [leaves absent operators out of the median](dates-beside-liars.md).

## The upgrade

An upgraded operator folds its last stored blocks again, and some of their winners are already certified. So a new rule must not apply to them. A liar could have put a request to rejoin there which the old rule ignored and the new one accepts. Its early `done` would then count, the epoch would end a few blocks sooner, and certified claims would be dropped.

| Where the new rules begin | |
|---|---|
| At a roster that names them | Every registry would need its offline keys to finish an upgrade, and the roster's format would change in three verifiers |
| In the first epoch after the upgrade | A new registry never ends its first epoch, now that restarts end none |
| **At the first report that has a clock** | Chosen. The old program cannot decode such a report, so no old log holds one, whatever liars did. It needs nobody's action |

The clock hides behind a second bit of the report's last flag, and the state gains its new fields only from then on. So every stored report, block and state keeps its bytes and its digest.
