# What wiped operators signed, one after another, added up to a certificate for a theft

**Found by** the review of d98578b, in its third look at safety.

**How it showed.** Six operators lost their disks in turn, and each was led by retired keys into a true epoch of a late roster, with a forged state. Their endorsements and three liars' certified a transfer that the owner had never signed.

**The cause.** A state was not compared with the certificate of its checkpoint, so the first roster's keys could open an epoch of any later one.

**The fix.** A state must have its checkpoint's number, and its signers' roster, or the next where an epoch begins. [Wiped operators now keep the changes of roster](five-seated-signers.md), and believe no old one.

**The tests.** `TestAttackByWhatDeceivedOperatorsSignInTurn` in the simulator.

**The cost.** Nothing beyond that of `five-seated-signers`.

**Tried against it.** A second reader read the test and ran it unchanged, and ran [the neighbouring attack](five-seated-signers.md) with four victims in turn. Both failed to steal the name. No variation of this attack itself was run.
