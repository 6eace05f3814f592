# With the default keep, one machine could run a shard twice under one key

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Two configurations differed in `data`, and both processes ran.

**The cause.** The only lock was the keep's, and each data directory has its own default keep.

**The fix.** A process also locks its note in memory, and no command goes on while another holds a note of the key. The lock is one for writing, so other users cannot feign it.

**The test.** `TestAKeyDoesNotRunTwiceOnAMachineWithTwoGuards`.
