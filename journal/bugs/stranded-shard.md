# Changes of roster could stop a shard for good

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** Five seats changed hands while one shard's log stood still. Its newcomers could believe none of its checkpoints, and only a rescue would have restarted it. The simulator excused such runs.

**The cause.** The roster's shard certified changes with no regard to the others.

**The fix.** Its operators follow the other shards' checkpoints, and mark a change good only once every shard has [taken up](../../docs/operator-protocol.md#old-rosters) the last. The desk keeps offering the change while its client waits. `ark` checks first, so as to say why. The simulator's excuse is gone.

**The tests.** `TestAChangeWaitsUntilEveryShardHasTakenUpTheLast` in the simulator. A mutation takes the fix out, and must be caught. `TestChangesOfRosterCannotOutrunAShard` is the client's.

**The cost.** Each operator of the roster's shard keeps one connection to each other shard. It tries one seat for 5 s at a time, so four silent seats can put off a second change by 20 s.

**Tried against it.** A second reader ran four scripts with seven seats, two liars and two shards. The other shard stood still either before the handover or just after its first checkpoint under the new roster, with and without a blackout. For 30 s the liars put the next change into bundles of their own, and marked everything good. It was not certified, and all settled once the shard moved. The servers' watching of other shards was only read.
