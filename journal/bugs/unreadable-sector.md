# One unreadable sector stopped every start

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** An operator exited with "input/output error" at every start. That is how disks usually report damage, and how btrfs and ZFS report all of it.

**The cause.** Only a wrong checksum counted as damage. A failed read was passed on as a failure of the disk.

**The fix.** `EIO` from a read counts as damage, in the ledger, the write-ahead log and the small files. What is set aside has zeros for the sectors that cannot be read.
A page is mended by writing whole blocks of 4 KiB, since the system would have to read a bad block to change a part of it. It is then read back, so that a disk which cannot heal stops the server and is not mended for ever.

**The test.** `TestAFileThatCannotBeReadIsSetAsideLikeADamagedOne`. The error is injected, and no real bad disk was used.

**The cost.** A read that fails only once leads to a repair that was not needed. In the write-ahead log that costs the operator its memory, and it rejoins.

**Tried against it.** The test's sector also refuses any write that does not cover its whole block. A rescue's survey reads past such a sector.

**An independent attempt to break it** looked, by reading, at the neighbours of a mended page, whose part of a bad block is written as zeros. They then fail their own check, and are mended in turn. It used no real bad disk either.

**What is left.** A directory that cannot be listed, or a file that cannot be opened, still stops the server. On a file system with blocks larger than 4 KiB, such as ZFS, the write may fail too: then empty the directory.
