# Retired keys stopped an operator with a number that could not be encoded

**Found by** [the fifteenth attack](../attacks-on-the-fixes.md#the-fifteenth), in the simulator.

**How it showed.** An operator had been cut off through five changes of key. Those keys and the liars showed it nine complaints of view 2^53 - 1, or a state in which its next report had that number. It stopped, as if its disk had failed.

**The cause.** It counted on from that number, and no larger one can be encoded.

**The fix.** It ignores complaints of a view of 2^52 or more, and a state with such a view, height or number of a report.

**The tests.** `TestALaggardOutlivesForgedComplaintsOfTheLastView` and `TestALaggardOutlivesAForgedStateWithTheLargestNumbers` in the simulator.

**The cost.** None, since no true log gets that far.

**Tried against it.** [The sixteenth attack](../attacks-on-the-fixes.md#the-sixteenth) did the same with a lock on a block of that height, which the operator had to extend as leader. It now builds on no such block, as `TestALaggardOutlivesAForgedLockAtTheLastHeight` demands.
