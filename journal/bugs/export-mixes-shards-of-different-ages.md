# An export left out a name whose manager's shard had been read earlier

**It is fixed.** It was found by a tester, a model.

**How it showed.** During `ark zone` an owner moved to a manager in another shard. The file had none of its records.

**The cause.** The shards' checkpoints are taken in turn, and a line that pointed past one passed for lapsed.

**The fix.** The index reports a shard that lacks what a newest version refers to. The export and the primary then wait a second, and read it once more. The shards are still not one moment's: an edit of a manager and one of its customer, made during an export, may be in it one without the other.

**The cost.** A line that never comes true costs the primary one second, once. It has `ark zone` audit that shard twice.

**The test.** `TestAShardThatLacksWhatAnotherRefersToIsBehind`.
