# A name with rival updates could not be read while the log stood still

**It is fixed**, unless [liars help the owner](rivals-beside-liars.md).

**Found by** [the check of the promises](../wide-check.md), on real processes with seed 10101.

**How it showed.** In the plan `leaks`, three leaders in a row could not be reached, and the log stood still for 4.9 s. The owners of two names sent rival updates meanwhile. Of 238 lookups, the 11 that took over a second were all of those names, and two by DNS were refused. Nobody lied.

**The cause.** Nine operators marked one update first. Some of those then marked its rival good before they had heard of the nine, and so could not endorse it. With five to eight endorsements there is no certificate to show, and no nine operators can vouch for the version before.

**The fix.** An operator that has marked an update first marks no rival good until the log has decided that receipt. While the log stands still, an update with nine honest firsts therefore gets nine endorsements, and one with fewer gets none. To mark less is always safe, so the model, in which an operator may mark at any time, is unchanged. Operators of release 691265f4 can run beside it.

**The cost.** Rivals that split the operators must be bundled a second time before the log can choose. In the simulator such a race takes 1.0 s, where it took 0.2 s. No other write waits.

**The tests.** `TestANameWithRivalUpdatesIsReadWhileTheLogStandsStill`, with a mutation, and `TestRivalsThatSplitTheOperatorsAreSettledSoon`, in the simulator.
