# A paused claim that was saved exited with the code for "lost"

**Found by** the independent [check of the promises](../wide-check.md#a-fifth-run-which-broke-p67), with seed 6101, once in 2,817 commands.

**How it showed.** `ark claim` was paused after it had sent its record. That won version 1, and the owner saved version 2 meanwhile. The command then said truly that its record was saved, but exited with 3.

**The cause.** The cure of [slow-claim](slow-claim.md) used that code whenever it stopped a command. The command cannot tell whether it saved that record itself, or an identical claim did so long ago. So neither 0 nor 3 nor 5 is always true.

**The fix.** If the name has an owner, it exits with 7, the code for an unknown outcome. The same command, run again in that home, then says whose the name is.

**The test.** The cases "edited" and "transferred" of `TestASlowClaimIsNeitherMadeTwiceNorCalledLost`.

**The cost.** A claim from a new home that is identical to an old one takes two runs to be refused.

**Since then.** That left the code at 3 if the name had been released. [The cure of slow-claim](slow-claim.md) has replaced this fix: such a claim now exits with 0, and with 7 only if its key is in an SSH agent.
