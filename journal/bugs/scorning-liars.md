# A rush collapsed for good beside liars who marked nothing good

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator's landrush, four liars voted and gave prompt receipts that marked no claim good. One honest operator paused for 3 s. No claim was saved from then until the run ended, 20 to 40 s later, and the queue on that operator's link grew by 4 s each second.

**The cause.** A bundle counted as finished with its ninth receipt, so that a spoilt envelope could not make it late. The liars' receipts thus kept the windows wide, while every claim needed the slow operator. Once that one was 5 s behind, its receipts came after the tallies had lapsed.

**The fix.** A claim that nine receipts leave in doubt does not widen the window then. It does so if the doubt has ended within 1.2 s of its sending, and otherwise narrows it. It still holds no part of the window meanwhile.

**The test.** `TestRushAfterAPauseBesideLiarsWhoMarkNothingGood` in the simulator, with a mutation. The full rate is back 10 s after the pause.

**Other runs,** one each, beside the same liars. With one operator at a tenth of its processor, 0 to 1,720 claims a second were saved in each 2 s, and the slowest took 18 s. With one at half of its link it was 0 to 12,700. Neither had two empty stretches in a row, and both were at the full rate within 8 s afterwards.

**Tried against it.** A mob whose envelopes nobody finds good brought the collapse back, since those were finished quickly. They now never widen a window (`TestRushAfterAPauseBesideLiarsWhoMarkNothingGoodAndAMob`, and `TestRushAfterASlowSpellBesideLiarsWhoMarkNothingGoodAndALargeMob` with a mutation). A mob whose claims the liars do mark good is [another bug](favoured-mob.md).

**Two cures that failed.** Holding the window until the doubt has ended let one client with spoilt envelopes stop all claims for 8 s. Widening at once and taking that back later did not keep up.

**The cost.** While some operator gives no receipts, a mob can narrow the windows with envelopes that are spoilt for a few others. One such client at each seat changed nothing.
