# A rejoin beside four liars can stop the draws

**It is no bug.** A rejoin beside four liars is five faults, and [the window can only wait or go to the liars](booted-operator-loses-the-draw.md). Release 691265f4 gave it to them, and began no other.

**Found by** a tester, a model, on real processes. No race was decided, and the rejoin took 215 s.

**The cause.** A window stood still from an urge until the epoch had ended. But an epoch cannot end before all that was endorsed early is settled, and the liars gave the ninth receipt for none of that.
