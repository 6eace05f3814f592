# An endorsement was trimmed too soon, and a stale record passed for fresh

**Found by** the review of d98578b, in its part on the safety of the core.

**How it showed.** A lookup that began after version 2 was certified took version 1 for fresh. It took four liars, exact timing and one restart.

**The cause.** A frame that was written just after a term had ended carried the log's old height. It was deleted two checkpoints later, although its endorsement was not in the ledger.

**The fix.** The signer is told the log's height when a term ends. The simulator's referee now demands that statements show all that an operator has endorsed.

**The tests.** `TestAttackOnTheLastFrameOfASession` in the simulator. A mutation takes the fix out, and must be caught.

**The cost.** Nothing.

**Tried against it.** It was among the aims of the 186 runs [against the revived mark](revived-mark.md), in which the referee also examined 53,088 statements. Nothing gave. The ways in which a term ends were read, and all pass through the fix.

A third reader ran the original script with 120 seeds, which vary the delays of the network and of the disks. It failed as an attack in all of them. Without the fix it worked in all 40 that were tried.

A later attacker varied three delays of that script, in 84 combinations. None won, and 22 did once the fix was taken out.
