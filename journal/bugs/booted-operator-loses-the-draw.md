# Liars won a draw's names if one honest machine booted in its window

**It is fixed.** The operator must be back within [the window's wait](liars-window.md#why-a-limit-must-remain) of 120 checkpoints.

**Found by** a model that read the documents. A tester, a model, then showed it on real processes: the liars won 60 and 58 of 60 names.

**The cause.** Beside four liars, an honest claim needs all nine honest operators. One that has booted or lost its disk gives no receipt until an epoch has ended, and no epoch ended in a window. So the window waited for the rejoin, and the rejoin for the window.

| Cure | Verdict |
|---|---|
| End the window for a rejoin | Liars could cut any draw short |
| Drop what waits, refund it, and have the seats enter it again | A claim would be lost if its seats had restarted, and liars could choose when to ask |
| Let an unproven operator give receipts | A key that may have forgotten would speak in the old epoch |
| **End the epoch, and carry the window into the next** | Chosen |

**The fix** has five parts.

- A report can *urge* the rejoins, and the epoch then closes even in a window. The fold could have done so unasked. But older releases would then have come to another state from the same log, and all operators would have had to upgrade at once. Nobody urges until nine can read such a report.
- The window stands still from then until the epoch has ended. The first form of the fix lacked this, passed in the simulator and the model, and still lost 60 of 60 names on real processes. Liars can keep the epoch from ending, and the window's 120 checkpoints then ran out.
- Operators keep the bundles that wait, in memory and in their logs, beyond the epoch.
- The roster does not change at such an end, since what waits is sealed for it.
- The end sets the window back by four checkpoints. No tally outlasts an epoch, so without that a liar who ended one after another hid the stuck claim, and won the draw in the simulator.

**The cost.** Liars can end epochs during draws too, within their ration. Each end makes a window longer by the time that it takes, and by up to four checkpoints. A report has a new flag, and a pulse and the fold's state each a new last field.
An operator that has yet to upgrade when nine have cannot follow an epoch that has been urged, which [can stop the log](urge-stops-a-half-upgraded-log.md).

**On real processes**, with one run each. With no updates in the load, the operator was back in 1.8 s, and the liars won 19 of 60 names with 29% of the entries.
With updates, some had been endorsed early just as the operator went, and could not be settled without a ninth receipt. So the epoch did not end, and no name was drawn before the claimants gave up.

**What is left.** A booted operator and four liars are five faults, so the liars can stop the draw, as they can any write. The operator then asks for a vouch, which lets it end the epoch. Claimants who have given up by then must claim again within a window.

A lost disk takes its shares of the waiting envelopes with it. So that operator counts as a fault until the window ends, although it has rejoined.

**The tests** are those of urging_test.go in the simulator, above all `TestAWindowWaitsForAnOperatorThatMustRejoin`, with eleven mutations, and `TestLiarsCannotCornerADrawWhileAnOperatorRejoins` in internal/lab/gang. `spec/gate` has four more rules.
