# Beside a slow link, liars can have an honest leader deposed

**It is fixed**, and no release had it.

**How it showed.** In the simulator's landrush one honest operator has half of its link for 12 s. Four liars give every receipt at once, which hides its queue. That alone costs no view. If one of them also sends a misdealt envelope now and then, honest leaders fall.

**The cause** is known only in part. Each such envelope stops the fold for a round of proofs, and the windows [excuse a standstill](../beside-determined-liars.md) whenever nothing is finished for 300 ms. So the liars choose when seats take on more than their windows. But the queue is near the limit in any case, and no single rule explains both columns.

| Changes of view, in one run each | An envelope each second | Every two seconds |
|---|---|---|
| Before the windows were widened | 0 | 0 |
| As it is | 1 | 2 |
| No standstill is excused | 1 | 0 |
| A standstill takes 600 ms | 1 | 0 |
| No `Leeway` | 1 | 2 |
| 600 ms, and no `Leeway` | 0 | not run |
| 600 ms, and the second window counts the wait for the leader | 0 | not run |

The claims of those 12 s fared much the same in every row: 49 to 55% were refused, and the rest had a p99 of 3.9 to 4.8 s. The harm is that a liar comes to lead sooner.

**The cure.** While blocks are being decided a standstill takes 600 ms, and the second window counts the wait for the leader. With 600 ms at all times, a leader with one darling had claims refused, and 450 ms lost a view here. Each of these ran once, and the case stays near its limit.

**The test** is `TestRushBesideASlowOperatorAndFlatterersWhoMisdeal`.
