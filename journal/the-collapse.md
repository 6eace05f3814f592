# The collapse beside four bad leaders

## The question

Written before the machines were started. [At the full rate](protocol-4-on-separate-machines.md), `bad-leader.json` had 72% of claims and 82% of lookups refused. One machine of 32 cores can offer only 0.06 of that rate, and shows no such thing.

**Which move starts the collapse, why are lookups refused, why do honest leaders fall, and do relays prevent it?**

The smallest cluster that answers it has 13 operators, 13 relays and 13 machines for the load. The workload is cut to 5 s of calm and 25 s of attack, since the collapse begins within 5 s.

## The second question

Written before the second cluster was started. **With the cures below, does `bad-leader.json` hold at the full rate, with and without relays, and at which width of lanes? What do `crowd.json` and the siege do there?**
