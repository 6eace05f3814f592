# The baseline

**7a9a2b4** is the first commit at which `arklab bench` ran from start to finish. Later versions are measured against it. It already had
checkpoints, the ledger and the panel.

On 32 vCPUs of an Intel Xeon (model 207), with `wan.json` and each workload's 4 liars, one run each, nothing refused and no violation:

| Workload | Scale | Lookup p99 | Uncontested p99 | Contested p99 | Cores busy |
|---|---|---|---|---|---|
| `landrush.json` | 0.4 | 301 | 408 | 549 | 25.2 |
| `steady.json` | 0.5 | 285 | 332 | | 23.0 |

At 0.6 of the landrush it held in one run of three, and at the full rate in none of six: it did not slow down, but stopped.
See [overload.md](overload.md) and [bottlenecks.md](bottlenecks.md) for why, and [the first design's figures](reports/first-design.md) for
the last commit beside it.

Note that at a load it can hold, the baseline is as quick as the last commit, and its lookups are 20 ms quicker, since it gathered
for less time. What was gained is 2.5 times the load on the same cores, and a way back from overload.
