# Liars could make a name's next update wait for the log

**Found by** [a later attacker of progress](attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, with the log stopped, liars certified an update with only five honest operators. The owner's next update of that name had no outcome for as long as the log stood still. Four bad leaders can stop it for 7 s, or 27 s after a spell of trouble.
A mirror that watched an operator for the certificate, as it does for a fresh lookup, waited as long if the liars kept that to themselves.

**The cause.** An operator marks an update first only if it holds the certificate of the one before. The other four never saw that record, and the five repaired it only once the log had taken their receipts.
Even a repair would not have given the four a certificate, since they had dropped the endorsements that came before the record, and nobody endorsed twice.

**The fix** is driven by demand, so that nothing is multiplied in an ordinary stop of the log. It is in [standstill.go](../internal/core/desk/standstill.go).

- A seat whose client's update follows an unsettled record, and has no outcome 700 ms after its bundle, bundles it again together with the unsettled records before it. Those take that client's room.
- So does an operator that has endorsed an update and still has no certificate 1.9 s after its receipt, if a mirror is watching the name.
- An operator repeats its endorsement when nine mark the update first in another bundle.

No rule for marking or endorsing is relaxed: the bundles are like any others, and the repeated entry is one that the operator has already signed.

**The tests.** `TestTheNextVersionOfANameDoesNotWaitForALogThatStandsStill`, unchanged, `TestAttackByHidingVersionsFromFourOperatorsWhileTheLogStandsStill` and `TestAttackByHidingACertificateFromReadersWhileTheLogStandsStill` in the simulator. Each fails without the fix.
`TestNoUpdateIsBundledAgainInAnOrdinaryStopOfTheLog` counts the bundles where nothing is hidden. Four mutations go with them.

**The cost.** An update that comes in several bundles before it is settled is endorsed once for each. In an overload, an update that follows an unsettled one may be bundled several times, with those before it. Neither has been measured on real processes.

**What is left.** Each hidden version takes one more round of 700 ms and a bundle's way, since an operator marks a record first only once it has certified the one before. A lookup has 5 s, so by arithmetic it can still time out once if about four versions in a row were hidden.
A run of hidden versions that is longer than the client's room, which is 150 small updates under the default rules, waits for the log.
