# Four liars won a draw's names if one honest machine booted in its window and got no vouch

**It is fixed** under a roster with [the revised rules](../../docs/operator-protocol.md#the-gate). One that release 691265f4 can run still has it, until the parties amend it.

**Found by** a model that read the documents. A tester, a model, then showed it on real processes: the liars won 60 and 58 of 60 names.

**The cause.** Beside four liars, an honest claim needs all nine honest operators. One that has booted or lost its disk gives no receipt until an epoch has ended, and no epoch ended in a window. So the window waited for 120 checkpoints in vain.

**What was tried in vain.** With [a first cure](../../experiments/urging/urging.patch), any report could have the epoch end in a window. That [stopped a half-upgraded log](urge-stops-a-half-upgraded-log.md) and [the draws](rejoin-beside-liars-stops-the-draws.md). The present cure was undone once too, since release 691265f4 [folds differently](upgrade-in-a-draw-convicts.md).

**The fix.** A window is *adjourned* for a rejoining seat that a stuck claim misses. The epoch ends, and the window begins again in the next with all that waited. The roster switches this on, so all operators begin at one point in the log.

**What ends an adjournment** is the ninth `done`, and nothing else.

| Who is faulty | The wait ends |
|---|---|
| Four seats at most, counting the one that rejoins | By itself, as any epoch does |
| Only liars, who feign a lost disk | Likewise. Each adjournment spends some of the window's 120 checkpoints, so they run out |
| Four liars and a booted operator | When its administrator vouches, which the operator asks for, or when one liar helps |
| Four liars and a lost disk | When one liar helps, or by a rescue. Those five faults could stop every write before, too |

The liars had 29% of the entries in these runs on real processes, one of each.

| The tester's case | Result |
|---|---|
| With no updates in the load | The operator was back in 2.5 s, and the liars won 13 of 60 names |
| With updates, and a vouch after 15 s | They won 7 of 60 |
| With updates, and no vouch | They kept the epoch from ending. No race was decided while they did, and the operator was back after 215 s |

**The cost.** In the last two rows a draw waits, where it went to the liars. An operator that has lost its disk may lack its shares of what waits, so it [counts as faulty until the window ends](wipes-in-an-adjourned-window.md).

**The tests.** `TestAWindowWaitsForAnOperatorThatMustRejoin` and the others of draw_waits_for_rejoin_test.go in the simulator; `TestLiarsCannotCornerADrawWhileAnOperatorRejoins` in internal/lab/gang; and four rules of `spec/gate`.

**Since then** [a rejoin ends one seat's life](../lives.md) and no epoch, so a window is no longer adjourned.
