# A window for each lane, in place of the brake

## The problem

Beside four determined liars and one honest operator that was short of processor, the landrush collapsed: on separate machines the claims' p99 was 29 s, and 8 to 18% had no outcome. A model traced that with [a rig](../experiments/stall) of real processes, and found two causes.

1. **The liars' junk takes the capacity of the slowest honest operator**, whom every certificate needs. It could open 20,000 to 23,000 claims a second, and was offered about 30,000. Fairness alone cannot cure that, since nine thirteenths of that capacity is 15,000.
2. **The brake acted late, and then shut.** Liars kept somebody "hindered", so it allowed 3.2 s of lateness, and then cut the honest lanes to 1/128 while the liars went on. Outcomes swung between 2,000 and 30,000 a second.

## What each rule gains

These are that model's runs of the rig's scenario `shunned`, with drafts of the rules. Each figure is one run.

| Build | Claims with an outcome in a second, of 20,000 | p99, s |
|---|---|---|
| 344c211f | 12,956; 13,746; 15,259 | over 5 in all |
| A window for each lane | 15,453; 16,083; 18,469 | over 5; over 5; 3.75 |
| And the seats that let a certificate wait are narrowed | 20,416 | 2.98 |
| And a seat that trails refuses claims | 20,460; 20,398; 20,298 | 1.45; 2.15; 2.26 |

Liars who endorsed winners only to the holders of their junk, and no checkpoints, stalled those drafts in one run of two, after 22 s. So checkpoints count too. A draft also took blocks that waited behind a withheld bundle for a shortage of cores, and healthy seats then refused claims for 10 s. A draft that kept a window narrow for a flat 10 s failed the tests of a pause, so a window grows back evenly.

On separate machines, an earlier form of the drafts cut the p99 from 29 s to 2.1 and 2.8, with an easier load. In one pair of those runs `claims` was slower, at 1.3 to 1.5 s against 1.1 to 1.3.

## What the rules gain as they were kept

The rig's scenario `shunned` ran on an AMD EPYC machine of 32 cores, with both builds in turn, three times each. Two or three rigs ran side by side. That machine is quicker than the one above, so at 3.2 cores the limited operator was not short, and neither build collapsed. It took 2.25 cores or fewer to show the fault.

| The slow operator's cores | Seconds | 344c211f: claims a second | p99, s | With windows: claims a second | p99, s |
|---|--:|---|---|---|---|
| 3.2 | 40 | 20,262; 20,182; 20,254 | 1.57; 1.59; 1.36 | 20,222; 20,233; 20,241 | 1.36; 1.34; 1.35 |
| 2.55 | 30 | 19,653; 19,649; 19,903 | 3.20; 1.99; 1.95 | 20,057; 20,060; 20,072 | 1.60; 1.40; 1.39 |
| 2.25 | 19 | 18,608; 18,914; 20,004 | 5.96; 2.92; 2.49 | 20,425; 20,711; 20,562 | 1.76; 1.97; 1.48 |
| 2.0 | 19 | **14,651; 17,758; 17,239** | over 5 in all | 20,110; 20,451; 20,517 | 3.65; 3.13; 2.19 |

The first two rows are of 3ea4f864, and the others of 0b58f218. The liars paced their junk in every run. Runs of 19 s are too short to show a stall that begins late.

The gang's other answers gave these p99s with windows, in seconds:

| Aim | 3.2 cores | 2.55 cores | 344c211f beside like liars, at 3.2 and at 2.55 |
|---|---|---|---|
| `pander` | 2.26; 2.07; 2.12 | 2.41; 2.15; 2.10 | 1.83; 2.15; 2.21, and 2.60; 2.27; 1.43 |
| `skimp` | 1.37; 1.50; 1.74 | 1.42; 1.47; 2.10 | |
| `frame`, with no operator short | 1.58; 1.43; 1.43 | | |

**So the windows gain nothing against `pander`**, which is now the worst aim. About a quarter of the honest claims are then due twice, in both builds, and why was not traced. The attack's first 4 s have a p99 of 2.1 to 2.3 s in both while the operator has 2.55 cores or more, with one run at 2.6, and 2.9 to 4.1 s at 2.0 cores. Beside `skimp` at 2.55 cores, a seat that was not lying was narrowed for part of two runs.

## Liars could have honest seats narrowed

The drafts narrowed the four seats that a certificate lacked, if it had waited 300 ms for its ninth endorsement. Their comment said that liars cannot shift the blame. That was wrong. Five holders of a withheld bundle and three liars make eight, and the fourth liar can pose as the slow ninth. By leaving out other seats every second, the liars had all nine narrowed in the simulator: **7,500 claims a second were saved, and 62% had no answer, with no operator short of anything.**

To any one operator, four honest seats that are late look just like four liars. So the cure could not be a better guess.

| Option | Verdict |
|---|---|
| Narrow at most four or five seats at once | Rejected on paper. Beside silent liars, one operator's narrow window stops a lane, and liars can show each operator other seats absent |
| Narrow by the share of time for which a seat has held certificates up | Rejected on paper. Liars can frame a seat for more of the time than they need to be absent themselves |
| Excuse a seat that lacked the bundle | Rejected on paper. Liars can lack bundles too |
| Make honest seats less late: a copy that is of no more use wipes out no failure | Kept. With the next rule, the slowest claims beside liars who answer too late take 0.8 s |
| Give a seat a whole `Window` after the eighth endorsement | Kept. With every copy 600 ms late, all 20,000 are saved, and the slowest take 1.1 to 1.7 s |

The price is that liars may endorse 1.2 s late and keep their windows, which the gang's aim `skimp` does. No certificate then waits longer for the slow operator.

The drafts also had a seat refuse all claims once it saw itself absent. Liars could have made all nine do that in turn, so it narrows its own window instead.

## A slow operator finished its blocks in lumps

With a tenth of the cores that it needed, an operator began up to 59 blocks together, and `TestRushBesideAStarvedOperatorAndFlatterers` failed. A fixed bound of 8, 16 or 24 blocks failed `TestRushBesideAStarvedOperatorThatLiarsShun` instead, and 32 failed the first in one world. A trickle through a shut window did not help.

[The throttle](../internal/core/executor/throttle.go) bounds the blocks by how long a step takes, and so leaves an operator alone while it has cores to spare. Both tests pass unchanged, in worlds 1 to 3.

## Beside operators of 344c211f

No message has changed. An older operator brakes four times as soon unless some peer says that it is hindered, so every heartbeat now says that.
