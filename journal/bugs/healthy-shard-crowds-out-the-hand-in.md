# Writes to a healthy shard pushed a broken shard's certificates out of the hand-in

**It is fixed.**

**Found by** a tester, a model, who tried [the list of recent certificates](large-home-hands-in-at-random.md).

**How it showed.** A home saved a write in a shard that then lost its disks, and 17,000 more in another. It handed the broken shard nothing, and the rescue lost that write.

**The cause.** The home had one list for all shards, and read nothing else once that was full.

**The fix.** Each shard has a list, and they are read in turns, from the newest of each.

**The cost.** Up to 4 MB in the home for each shard.

**The test.** `TestWritesToOneShardLeaveAnothersLastCertificateFirstInLine`, in internal/cli/home.
