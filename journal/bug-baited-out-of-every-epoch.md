# Four liars could stop all claims by keeping one operator out of every epoch

**How it showed.** In the simulator, with the default rules and no honest fault, a claim had no outcome after 15 epochs and 64 s, when the script gave up.

**The cause.** Two bounded delays added up. The liars led, and left one operator behind at the end of an epoch. They completed the next epoch's first checkpoint for themselves alone, and [offered it](bug-snapshot-bait.md) to that operator. It waited for the pages for longer than [an epoch waits for it](bug-endless-epochs.md). Then the liars ended that epoch too, and showed the checkpoint.

**The fix.** While five peers take part in a later epoch, an operator fetches the pages of a checkpoint of that epoch only if five peers say that they have it. So it takes the one before the bait, which five honest operators do have.

**The tests.** `TestAttackByBaitingAnOperatorOutOfEveryEpoch` in the simulator, and a mutation that takes the fix out.

**The cost.** A snapshot can be newer than the peers' last pulses. An operator that has missed the end of an epoch then asks again, 300 ms later.

**What is left.** An operator that is left behind stands still for 3 s before it fetches anything, if the liars let no later checkpoint be certified. That leaves it 1.2 s to get the pages. Liars might use those up as slow servers of pages, which the simulator does not model. It has not been tried on real processes.
