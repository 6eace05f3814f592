# The last check of the promises

Commits after 691265f4 on this page are of a branch that was not merged. Its fixes of bugs are in the registry, and its changes for speed are [set aside](../experiments/set-aside/README.md).

[The pass before](check-of-the-registrars.md#the-last-pass) was not clean. Two plans broke timed promises on too few cores, and one was not run.
A language model that had written none of the product ran those three, sought the causes, and ran new seeds of the simulator. It also wrote the one change to package `roster` below, which nobody else has read.
Each run had 8 cores of a virtual AMD EPYC, whose other 24 were busy. No limit, load or seed was changed, and each plan ran once.

## The plans

| Plan | Commit | Seed | Seconds | Result |
|---|---|--:|--:|---|
| `followers` | 691265f4 | 954821768 | 294 | passed. The latest of 27,570 calls was 0.98 s late, where 3 are allowed |
| `years` | 691265f4 | 954821768 | 470 | passed |
| `leaks` | 691265f4 | 954821768 | 115 | passed |
| `draws` | ba3bb6e4 | 402771935 | 208 | passed |
| `upgrade`, from db7e27c | ba3bb6e4 | 402771935 | 188 | passed |
| `opening` | ab397268 | 718046293 | 136 | passed |
| `restarts` | ab397268 | 718046293 | 91 | passed |

The first three had the seed of the failed pass, but a later commit as well as more cores. So the use of the cores was sampled in each second.

**`followers` had been short of cores.** It keeps about 7.0 of 8 busy even while nothing is harmed, and all 8 for two seconds as the outage heals. It had failed at just that moment, on six.

**`years` had been short of cores too, but the product adds to its need.** Its use climbs from about 3 cores to 7.5 during the 260 changes of roster, under a steady load, and it had failed on three.
A client that has only the genesis file verifies the whole chain, and the plan makes such clients all the time. These are the median lookups, in some of the minutes of that episode:

| Changes of the rules, about | A client that stays | A new client | `ark lookup` |
|--:|--:|--:|--:|
| 25 | 3 ms | 58 ms | 0.17 s |
| 115 | 4 ms | 209 ms | 1.1 s |
| 200 | 11 ms | 615 ms | 5.9 s |
| 240 | 15 ms | 1,230 ms | 3.8 s |

The last column has only 8 to 12 runs a row, of which the check pauses some. The last rows also include the wait for a core, so they do not show whether the cost grows faster than the chain.

One part of that cost was waste: each roster had all 13 sealing keys probed again. The results for the keys that stay are now kept. `BenchmarkSuccessor` went from 0.56 to 0.73 ms of processor to 0.06 to 0.08 ms, in three runs each.
Each change still has 18 signatures to verify, so a registry with hundreds of changes remains slow for a new reader. See also [the same on a slow link](bugs/long-chain-on-a-slow-link.md).

## The simulator

**The aim of 100,000 new seeds was not reached.**

| Commit | First seed | Seeds | Processor for each | Failed |
|---|--:|--:|--:|--:|
| 691265f4 | 3100000000 | 20,000 | 0.36 s | 1 |
| 91bd2abb | 3100020000 | 20,000 | 0.40 s | 0 |
| ab397268 | 3100040000 | 10,000 | 0.33 s | 0 |

**Seed 3100003000 failed at 691265f4.** During a draw, an operator gave a claimant a certificate of a roster that it knew to have lost a key. The desk had made that outcome, held it back for a moment, and sent it without looking at the roster again.
The record was the true winner, and a client that knows of the change refuses such a certificate, so it cost only time. Since 3a1e983a the desk [makes each outcome when its turn comes](window-end.md), and checks it then, so the code that failed is gone.
`TestResultsThatWaitThroughAChangeOfKeyStillVerify` stages the case, and fails if that check is taken out.

**A seed was not made much cheaper.** Its profile is flat. Verifying and making signatures take about a quarter, allocation 17%, and the referee's reading of write-ahead logs 13%. Probing sealing keys took 4.5%, of which the change above saves most.
A build that was guided by the profile gave no gain that showed beside the machine's noise. A cache of signatures for all the simulated operators was not tried: it would need a hook in package `record`, which every verifier trusts.

## The list of promises

The list was held against the README, the pages on security, known issues, openings, registrars, sponsors and bulk jobs, and the sentences with words such as "never" and "cannot" on the other pages for users.
It lacked six promises, which are now P97 to P102. No plan judges those. Four exceptions were missing too: P12 and P13 give way to known issues, P30 to a key that runs twice, and P37 to a shared prefix.

## The whole check on the final code

It had not been run when this page was written.
