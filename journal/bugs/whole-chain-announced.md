# A client announced a change of roster with the whole chain

**Found by** a tester of the core, by reading the code. It was not staged at its full size.

**How it would show.** An operator takes no message of more than 1 MiB from a client, which is about 315 changes. From then on every change would be certified, and yet end with an unknown outcome, since the client could not hand it to the shards.

**The fix.** The client announces the last eight changes. A shard's quorum lacks only the newest, and an operator that lacks more has them from its peers.

**The test.** `TestAnnouncingAChangeOfRosterDoesNotSendTheWholeChain`, with twelve changes.

**The cost.** None.

**What is left.** Servers had [a limit of the same kind](chain-too-long-to-send.md), at 4,096 changes. After 380 changes, a tester's new client took 2.9 s over its first lookup.
