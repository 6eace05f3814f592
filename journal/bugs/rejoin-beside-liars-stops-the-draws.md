# A rejoin beside four liars stopped the draws

**It is fixed.** It came with [the urging of rejoins](booted-operator-loses-the-draw.md), which has been taken out. No release had it.

**Found by** a tester, a model, on real processes. No race was decided, and the rejoin took 215 s.

**The cause.** A window stood still from an urge until the epoch had ended. But an epoch cannot end before all that was endorsed early is settled, and the liars gave the ninth receipt for none of that.
