# A liar's copy of a ledger overwrote the planner's files

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** `ark rescue plan` printed a normal plan, and the planner's operator key then held a line that a liar's archive had chosen.

**The cause.** Opening a ledger repairs it, and copies a bad tail to a file whose name can be foreseen. The archive had a symbolic link of that name.

**The fix.** A rescue writes to no copy. It opens each through `disk.Scratch`, which keeps all changes in memory. Besides, no data directory opens a link, a pipe or a device.

**Tests.** `TestALiarsCopyOfALedgerCannotWriteOutsideItsDirectory`, `TestARescueJoinsDamagedLedgersAndChangesNone` and `TestScratchBehavesLikeADirectoryAndChangesNothing`.

**The cost.** The files in a data directory may not be links. The directory itself may.

**Tried against it.** The first cure only refused links and special files. A hard link is a regular file, and a copy that is itself a link leads to another directory, so writing had to stop altogether.

**An independent attempt to break it** found no way to write, by reading. It closed what the fix had left: a sparse `ledger-checkpoint` or `rosters` of any length was read whole. One of more than 1 MiB, or 256 MiB, now counts as damaged:
`TestALiarsCopyOfALedgerCannotFillThePlannersMemory`.

**What is left.** A liar's copy of very many small, damaged pages can make a plan slow. It can be left out.
