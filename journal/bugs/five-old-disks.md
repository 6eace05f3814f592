# Five restored disks forked the registry

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** Four operators were down for 5 s while nine saved writes. Five of the nine then returned on copies of their directories that were 5 s old, beside the first four.
They certified the same slots again for other records: `arkcheck wide --seed 114 --rate 60 --mirrors 2 --episodes five-old-disks` found 833 saved writes gone. No operator lied.

**The cause.** An operator could learn that its directory was old only from its peers, and these nine cannot be told from nine that are back from a power cut. Nothing on the machine was asked.

**The fix.** Package [custody](../../internal/store/custody/custody.go) asks the machine, before the log is read.

- Each start is numbered, in the data directory and then in a second directory, [the keep](../../docs/operator-files.md#the-rollback-guard). After each sync of the write-ahead log, and before anything in it is sent, the keep notes how far the log goes.
  A directory of an earlier start, or with a shorter log, is old. The note is written after the log, so no crash can leave it ahead.
- The stamp and the note hold the times at which the stamp's file and the log's newest file were created. A copy has other times, even if the keep was restored too, or is new.
  Inode numbers would not do, since a copy often gets the same one, and nor would the time of the last change, which `chown` alters.

Such a log is set aside, never deleted, and the operator has lost its memory. Five of those wait for a rescue. `ark operator move` is the way to copy a directory on purpose.
The keep also knows which keys have run, so `init` refuses those, and `ark rescue apply` refuses an operator that has started since that rescue.

The review also saw an operator go on voting while it held evidence against itself. [It now stops](old-disks.md) on that, and on any header that it has forgotten.

**The tests.** `TestARestoredLogIsSetAside` has seven kinds of restore, and `TestNothingElseIsTakenForARestore` eight events that are none. The script `keep` does it with real processes.
The labs' rollbacks stay ones that the machine cannot see: `arklab` has no stamp, and `arkcheck wide` removes the stamp and the keep, except in this episode.
The same command now finds that the registry waits, and then rescues it: in two runs no promise of safety was broken. In the first, which shared its three cores with another test, two calls overran their deadlines by 3 s.

**The cost.** One more directory, and three new files. One write of 88 bytes, with no sync, for each frame of the log: on one busy ext4 disk that took 3 µs at the median and 76 µs at the 99th percentile, where the frame took 459 and 4,254. A start makes three more small files durable. A plain copy of a current directory now costs a rejoin.

**What was tried against it.** A power cut at each step, with the keep's unsynced notes lost; damage to each new file; a lost keep; a directory from an earlier release; a backup of a longer log from before a lost disk;
a move that is repeated, cut short, or made of a backup.

**An independent attempt to break it** found no false alarm. Four real operators had the power cut 40 times on each of ext4, XFS and btrfs, mostly within a second of their start, by keeping only what the block devices held, with the keep on a device of its own.
None was taken for restored, and no saved claim was lost. Nor was one after an upgrade from d98578b, a return to it, and a second upgrade, nor after starts on a full data disk or a full keep, a `chown` or a move.
A copy without its keep was recognised on ext4 and XFS, but not on btrfs.
It did find that the keep could [block a rescue](apply-halts-again.md), and, by reading, that the guide's `chown` missed a keep that lies beside the data.

**A further attempt** ran 3,000 random lives of eight starts on real files, with snapshots put back, wipes, moves, and a failure at each write of a start or a move. There was no false alarm. It and a reading found [four ways past the keep](past-the-keep.md), which are closed.

**What is left.** A snapshot that takes back the keep and the files' times together, as that of a whole machine does. Nothing on that machine can show it, and [the threat model](../../docs/security.md#a-restored-machine) says why the peers cannot always.
The same goes for a snapshot of the data alone that is younger than the keep's last note to reach the disk before a power cut, which is about half a minute. The times of creation have been tried only on ext4 and XFS.
An old disk that is attached again beside a keep that was made since is recognised only if the clocks of the two machines were roughly right.
