# One liar could make the write-ahead logs of others grow without end

**Found by** [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** In the simulator a liar put the release of its own name into a bundle for one operator, every 2 s. That operator's log grew from 291 to 873 frames in 40 s, and would have for as long as the epoch lasted. A restart reads it all into memory.

**The cause.** A release is marked good and never first, so nobody repairs it. Each new receipt kept the mark alive, and the mark kept the frame in which it was first stored, with all that came after.

**The fix.** A mark that is merely good is stored again with each receipt, so its old frame can go.

**The test.** `TestAttackByKeepingOneMarkAlive` in the simulator, with a mutation.

**The cost.** Such an update is written once more for each further bundle that has it, which its lane has paid for.
