# Five machines that go back to snapshots at once still fork the registry

**It is open, and cannot be fixed in software.** It is what remains of [five-old-disks](five-old-disks.md).

**How it showed.** A tester who checked a record of real processes against every promise found it, two times in two. Four operators were killed, and five others copied at that moment. Nine saved writes for 4 s, and were killed.
The five came back on the copies, beside the first four. Lost writes were seen 145 and 147 times, and slots had two records. The snapshots were imitated by removing the keep and the stamp too. With the keep in place, the registry waited, and a rescue lost nothing.

**The cause.** Those nine see just what they would have seen after a power cut at the moment of the copy, and then they must go on. [The threat model](../../docs/threat-model.md#a-rollback-that-nobody-can-see) has the argument.

**What was tried.** Every restart rejoins through an epoch, the machine recognises a directory that has been put back, and an operator stops at any header that it has forgotten. Those leave only this case.
To stop the run above, operators would have to refuse to go on after any power cut until all 13 had answered, so that one silent liar could stop the registry for good. Or each machine would need a counter that cannot be rolled back.

**The test.** `TestASavedWriteOutlivesSnapshotsOfMoreMachinesThanMayFail`, which is expected to fail.
