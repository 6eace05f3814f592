# A lookup of a censored name was now and then refused, if the honest operators were slow to reach

**It is fixed.**

**Found by** an unsteady test, which failed in 7 of 130 runs on the simulated clock.

**The cause.** A late lookup goes to a panel of five operators only while trials show the panel to be quick, and otherwise one a second does. When the random panel had no liar, all its answers were held up, so the trials failed. A lookup whose server got no later ask also did not count as passed over, and became late only at half of its time.

**The fix.** A quick answer from any server, a liar too, makes a trial succeed, and a lookup that is overdue is late at a quarter of its time. [The first cure](uneven-slowness-floods-the-panel.md) had lookups that were passed over skip the trials, and flooded a registry that was unevenly slow.

**The cost.** More slow lookups are put to five operators. That was not measured on real processes.

**The test.** `TestACensoredNameIsReadThoughTheHonestAreSlowToReach` in client, which is unchanged.
