# Liars could make a name's next update wait for the log

**It is fixed**, unless the owner has [signed rivals](rivals-beside-liars.md).

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, with the log stopped, liars certified an update with only five honest operators. The owner's next update of that name had no outcome for as long as the log stood still. Four bad leaders can stop it for 7 s, or 27 s after a spell of trouble.
By reading, a fresh lookup of that name waits too, if the liars keep the certificate to themselves.

**The cause.** An operator marks an update first only if it holds the certificate of the one before. The other four never saw that record, and the five repair it only once the log has taken their receipts.

**Why not always repair at once.** The five could repair without waiting for the log. But they cannot tell this from any other update beside four silent liars, so in every stop of the log each update would be bundled nine times, just when updates must go on.

**What was tried, and undone.** A seat bundled an update again with its unsettled predecessors, but only while a client or a mirror was held up, and operators repeated their endorsements. The test passed.
A tester then showed three things in the simulator, each in one run:

- With 600 updates that liars had kept from ever being certified, one Watch at each of five seats filled their lanes for as long as the log stood still. An honest update had no outcome in 8 s, where it had taken 120 ms.
- With no liar, a client's releases were bundled again and again in its own room, and 4 of its 200 updates were refused.
- The buyer of a name whose seller had signed twice still waited for the log.

The first is worse than the bug, and the third shows that a cure would have to pass the certificate itself on, which takes a new message.

**Considered, and not built.** [An endorsement names its bundle](../endorsing-by-bundle.md), so the four could fetch one that five have endorsed, and give it a receipt. Five honest operators hold such a bundle, so that would be bounded, and should pass the test.
But liars can use another bundle for each of the five, and still make a certificate. To fetch on one endorsement would let each liar choose what the others fetch.

**The fix** is the first cure, cut down. Only a client's own update starts it, and no Watch. The version before must be one that this operator has endorsed early, which no release is. If the seat's own bundle has brought no outcome after `BackupAfter`, it bundles both versions, and after as long again the new one alone.

**The cost.** Such an update takes its lane three times, and the version before it once. A fresh lookup of the name still waits for the log, by reading, unless the owner updates it.

**The tests.** `TestTheNextVersionOfANameDoesNotWaitForALogThatStandsStill` and `TestOneSeatGetsTheNextVersionThroughWhileTheLogStandsStill` in the simulator.
