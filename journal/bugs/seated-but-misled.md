# Nine keys that were all still seated gave a name two certificates

**Found by** [the eleventh attack](../attacks-on-the-fixes.md#the-eleventh-on-what-adds-up), in the simulator, in two ways. In each, a reader that had been handed the newest roster accepted both certificates.

**How it showed.** One honest operator had endorsed an update early, which then lost to its owner's other update. That is lawful. Long afterwards a retired key and the liars led four operators that had been cut off to endorse it too, in the same epoch. With the liars, those five were nine.

In the other way, an operator had lost its data directory, and kept its keep. It refused a false checkpoint that the first retired key had signed. The liars put a second retired key, of which it had not heard, in that one's place. It then voted beside the four under the old roster, and they certified a thief's claim.

**The cause.** A quorum counted unless one of its signers had left. That rested on a count: only four honest operators can be misled, so a false quorum needs the retired key. But honest signatures add up across time.
It was the fifth hole in that count, after [the four of the ninth attack](../attacks-on-the-fixes.md#the-ninth-on-laggards).

**The fix.** Readers no longer count. A quorum is retired once its roster has lost any key, in Go, JavaScript and Python. Operators use the same test wherever they refused a retired signer.
The attacker's own cures were narrower: one for early certificates, and one for operators.

**The tests.** `TestAttackByCompletingAFastPathCertificateWithLaggards` and `TestAttackByAddingAWipedOperatorToEarlierLaggards` in the simulator, and the vector "under an earlier roster, by keys that are all still seated".

**The cost.** Each change of key retires every saved certificate, where it had spared those that the old key had not signed. A write in the seconds of a handover waits for the new roster's first checkpoint, even if the outgoing operator is dead.
So does an operator that has lost its memory. A rescue in those seconds has more in doubt.
