# What the fixes since 691265f4 cost

691265f4 and e89470d5 took turns on one idle virtual machine of 32 AMD EPYC cores, three times each, with no warm-up:

    arklab bench workloads/claims.json --scale 0.06 --lanes 0.06 --floods 0.06 --wan wan.json --network packets --loss 0.1 --report r.json
    arklab verdict claims=r.json

That is 1,200 claims a second through `Client.Claim`, beside four careless liars. No run had a refusal or a violation. These are the claims' p99 in milliseconds:

| Phase | 691265f4 | e89470d5 |
|---|---|---|
| 1: a tenth of the rate | 950, 1,524, 909 | 946, 934, 913 |
| 2: races of 300 | 1,044, 1,065, 1,012 | **1,204, 1,204, 1,188** |
| 3: no races | 946, 938, 950 | 934, 934, 954 |
| 4: races of two | 963, 938, 946 | **1,180, 1,163, 1,171** |

**Only losers pay.** In phase 4 their median rose from 713–721 ms to 967–975, and the winners' stayed at 696–705. That is the lookup which [follows a lost claim](bugs/loser-shown-an-old-winner.md). It takes the p99 of a landrush with races past the goal of 1.1 s, and is kept, since a liar could otherwise hide a release.

The updates' p99 in phase 4 rose from 412–445 ms to 451–464, and in the other phases showed no rise. The processor time was within the older code's range. The keep's added sync did not show on this disk. The full rate, on separate machines, was not run.

## Up to 2d2c1071

The same method, again with no refusal or violation:

| Phase | 691265f4 | 2d2c1071 |
|---|---|---|
| 1 | 922, 983, 934 | 901, 938, 1,589 |
| 2 | 1,004, 995, 1,004 | **1,212, 1,204, 1,212** |
| 3 | 987, 942, 963 | 954, 971, 950 |
| 4 | 958, 946, 983 | **1,155, 1,147, 1,171** |

The later fixes add nothing that these runs show. One run's first phase was slow, as one of 691265f4's was above, and its cause was not traced. The workload has no sponsors, so the added writes of their books were not timed.

## Up to 1117886a

The same method. No run had a refusal or a violation. The later commits change only the owners' commands, the gateways and the sponsors' bills, which the workload does not use.

| Phase | 691265f4 | 1117886a |
|---|---|---|
| 1 | 1,004, 930, 958 | 913, 950, 926 |
| 2 | 1,020, 999, 983 | **1,196, 1,188, 1,196** |
| 3 | 938, 950, 942 | 938, 934, 958 |
| 4 | 942, 954, 950 | **1,155, 1,147, 1,155** |

So all the fixes together add about 0.2 s to the p99 of claims in races, and nothing that these runs show without races.
Operators exchange 3% more bytes: 25,988 to 26,057 for each write, against 25,134 to 25,260. An honest operator spends 1,000 to 1,025 µs on each write, against 946 to 998.
