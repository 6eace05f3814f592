# The simulator's referee missed a window that was cut short after a change of roster

**It is fixed.** It came with [the urging of rejoins](booted-operator-loses-the-draw.md), which has been taken out. No release had it.

**Found by** a tester, a model, who made a new roster's first window last 5 checkpoints of 30.

**The cause.** Since a window could outlast an epoch, the referee credited it with the checkpoints of every earlier one. It is again as it was.
