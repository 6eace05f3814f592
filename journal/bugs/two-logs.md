# One retired key had four honest operators contradict themselves

**Found by** [the ninth attack](../attacks-on-the-fixes.md#the-ninth-on-laggards), in the simulator.

**How it showed.** Four operators had been cut off since before a key was replaced. That key and the liars decided other blocks with them, and the four signed a checkpoint of that log. They restarted, were shown the true blocks, and signed that checkpoint again.
A reader that knew the newest roster convicted them. The liars then showed them that evidence, so they gave up their memory, and beside silent liars they never returned.

**The cause.** Two rules took it that one epoch has one log, which holds only among four liars. Evidence lapsed only once four keys of its roster had left, and an operator took any evidence against itself for a sign that it had forgotten something.

**The fix.** Evidence lapses once any key of its roster has left, in Go, JavaScript and Python. The rule on the roster before it has gone: among 13 seats it could no longer apply. An operator keeps its memory if it remembers both batches.
A signer that refused to contradict itself would not have been enough, since it trims the frames that would tell it.

**The tests.** `TestAttackByShowingLaggardsTwoChainsOfOneEpoch` in the simulator, with a mutation, and the vectors of evidence "under a roster that has lost one key".

**The cost.** The replacement of one liar voids the evidence against the others, until they lie again. A reader that knows only the roster of its time still takes it, and so can still be shown such evidence against an honest operator.

**Tried against it.** [The tenth attack](../attacks-on-the-fixes.md#the-tenth-on-those-cures) had one retired key convict an operator that had lost both its directories, and was started without the last change. The threat model counts such an operator among the liars.
Among 13 seats that was possible before, and a true liar signs the same two headers. Among 4, the rule that has gone had prevented it, by voiding all evidence under any roster that a change of key had made. We did not bring it back.
