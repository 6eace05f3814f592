# After a change of Unicode, an operator with an older disk exited at every start

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** With the very release that the roster demanded, an operator whose disk was empty, or had missed the change, exited at once.

**The cause.** It compared its tables with the roster of the epoch at which its disk stood, before it had heard any peer.

**The fix.** [An operator with other tables no longer exits](unicode-slip.md), so it catches up like any other.

**The tests.** `TestAnOperatorCatchesUpAcrossAChangeOfUnicode`.

**The cost.** Nothing.

**Tried against it.** In the simulator, a second reader started an operator on a disk from before a change of Unicode, on an empty one, and on one from while the roster named other tables, after that had been taken back. It caught up each time. Two releases that really have different tables were not tried.
