# An operator took another registry's write-ahead log for its own memory

**How it showed.** A second reader attacked the check for [another shard's log](other-shards-log.md). In the simulator, an operator was started on the log of the same seat and shard in a trial registry, without that ledger. It did not count its memory as lost.
On a real server the file `shard` and [the keep](five-old-disks.md) would have had to be missing too.

**The cause.** A header names its shard and its seat, but only its signature shows the registry.

**The fix.** A log whose last batch does not verify counts as lost memory.

**The test.** `TestAnOperatorOnAnotherRegistrysLogRejoins` in the simulator.

**The cost.** One verification at each start.
