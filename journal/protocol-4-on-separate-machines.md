# Protocol 4 on separate machines

## The question

Written before the machines were started. At db7e27c the worst p99 of claims in `claims.json`, at 20,000 a second beside four liars, was 1.7 to 2.2 s on separate machines, and the goal is 1.1 s.
Since then the judge of the leader, admission and the client's path have changed. On one idle machine of 32 cores, at 0.06 of that rate, the figure fell from 1.41–1.47 s to 1.13–1.21 s. That run already keeps 18 cores busy, so one machine cannot offer the full rate.

**Does the gain hold at the full rate, where db7e27c lost a further 0.3 to 0.8 s, and does the new judge get rid of four bad leaders there?**

The smallest cluster that answers it is that of the earlier figures: 13 operators and 13 machines for the load, of 8 cores each, in 8 sites. With fewer machines for the load, the newcomers' sockets and packets would be what is measured.
Machines differ from day to day, so db7e27c runs on the same ones, in turn with the new code.
