# With no liar, a dead leader was never replaced

**Found by** the review of d98578b, in its part on progress.

**How it showed.** Two operators went unheard for three seconds each, and then the leader and three others died. Nine healthy operators certified no claim again.

**The cause.** A complaint was said once for each view and era, and a recap holds nothing from before a checkpoint. So one that was lost was never heard, and nine could not be had.

**The fix.** An operator complains again after each checkpoint, for as long as it has reason to.

**The tests.** `TestComplaintsThatWereLostAreMadeAgain` in the simulator. A mutation takes the fix out, and must be caught.

**The cost.** One entry for each checkpoint at most.

**Tried against it.** A second reader ran 20 scripts among 13 seats, each with two to five random partitions of 1 to 5 s and sometimes a restart, after which the leader and three others died. The next claim took 3.8 s at most.
