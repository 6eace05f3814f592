# Five machines that went back to snapshots at once forked the registry

**It is fixed.** It was what remained of [five-old-disks](five-old-disks.md).

**How it showed.** A check of a record of real processes against every promise found it, two times in two. Four operators were killed, and five others copied at that moment. Nine saved writes for 4 s, and were killed.
The five came back on the copies, beside the first four. Lost writes were seen 145 and 147 times, and slots had two records. The snapshots were imitated by removing the keep and the stamp too. With the keep in place, the registry waited, and a rescue lost nothing.

**The cause.** Those nine see just what they would have seen after a power cut at the moment of the copy. A disk was trusted unless something accused it, so they went on.

**The wrong guess.** This page once called the bug incurable, because nine operators "must go on" after a power cut. That was a promise of our own. The mission says only that writes proceed *only* while nine can meet.

**The fix.** The burden is reversed. An operator that nine others cannot let in votes from its disk only if [a note in the machine's memory](../note-in-memory.md) or its administrator speaks for that disk. No timeout takes their place, since a partition can outlast any.

**What failed.** A first draft also let an operator vote once all twelve peers had answered. But a vote that only liars have heard is in no honest answer, and can still complete a certificate. In 500 seeds of the simulator an old disk voted beside a full set of liars twice before that draft, and once with it.
A second draft counted the answers only for a log that had signed nothing, and [that gave way too](unsigned-log.md).

**The cost.** If five seats are freshly booted or down at once, writes and fresh lookups wait for people, even if all 13 return.

**What remains** is a machine that is resumed with its memory, a key that runs twice, or a false vouch. Each is one faulty key, and harm takes five.

**The tests.** `TestASavedWriteOutlivesSnapshotsOfMoreMachinesThanMayFail`, `power-cut.txtar` in cmd/ark, and the episode `five-snapshots` of the wide check.
