# A twin of a true rescue got an honest operator convicted

**Found by** an attacker of the fix for [framed-on-a-forged-chain](framed-on-a-forged-chain.md).

**How it showed.** In the simulator, after a rescue that retired five keys. An operator lost its disk and its keep. The retired offline keys and the liars' signed the rescue's own record again, with a restart whose state granted that operator's request to rejoin.
It spoke in an epoch of the true roster in which it had spoken before, and its two first batches convicted it on the true chain.

**The cause.** [A scope](framed-on-a-forged-chain.md) covers a roster's record, and a rescue's restarts are not in its record. An operator also took any state at a checkpoint with no certificate, so that could name any epoch of any later roster.

**The fix.** An operator resumes from a restart only if it has no state, as every true one has. It then grants nothing, and any other epoch takes nine keys of a true roster, as on the true chain.

**The test.** `TestAttackByFramingAnOperatorWithATwinOfATrueRescue` in the simulator.

**The cost.** Nothing.

**What is left.** An operator that holds such a twin keeps it, as it [must any forged chain](../../docs/security.md#forged-branches). Nobody but its author has attacked this fix.
