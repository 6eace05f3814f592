# Liars can make a name's next update wait for the log

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** [a later attacker of progress](attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator, with the log stopped, liars certified an update with only five honest operators. The owner's next update of that name had no outcome for as long as the log stood still. Four bad leaders can stop it for 7 s, or 27 s after a spell of trouble.
By reading, a fresh lookup of that name waits too, if the liars keep the certificate to themselves.

**The cause.** An operator marks an update first only if it holds the certificate of the one before. The other four never saw that record, and the five repair it only once the log has taken their receipts.

**What a fix would need.** The five could repair without waiting for the log. But they cannot tell this from any other update beside four silent liars, so in every stop of the log each update would be bundled nine times, just when updates must go on. That was not built.

**The test.** `TestTheNextVersionOfANameDoesNotWaitForALogThatStandsStill` in the simulator, which is expected to fail.
