# Liars could use old requests to rejoin to take five operators' memory

**How it showed.** This was a fault of the fix for `second-process`, which an independent attack found before any release. Four liars kept requests to rejoin that five operators had made just before a restart, and had them granted afterwards. All five counted as having lost their memory, and only a rescue could have restarted the registry.

**The cause.** An operator whose seat had had another nonce granted concluded that a second process had its key, and forgot everything. An old request of its own looks the same, and so does one that retired keys have drawn from it for a future epoch.

**The fix.** It now only becomes unproven again, as after a restart. It waits all of `RejoinWithin` before it votes, by when a real second process has signed something that gives it away.
A second attack then found that it counted pulses from before its doubt, even those of retired keys, as answers. It now discards them, and does so too when it hears of a change of roster.

**The tests.** `TestAttackWithRequestsToRejoinFromAnEarlierStart` and `TestAttackWithRequestsToRejoinThatRetiredKeysHaveDrawn` in the simulator. A mutation takes the fix out, and must be caught.
The pulses have `TestAnOperatorThatIsCutOffMakesWayForAnotherProcessWithItsKey` and `TestAnOperatorThatHearsOfAChangeOfRosterAsksItsPeersAgain`, each with a mutation.

**The cost.** Each such request costs one more end of an epoch, and up to 4 s.
