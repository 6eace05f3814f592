# An operator took another shard's write-ahead log for its own memory

**Found by** [the fourth attacker of the fixes](../attacks-on-the-fixes.md#the-fourth-on-both).

**How it showed.** In the simulator, an operator was started on the log of another of its own shards, without that shard's ledger, which would have been refused. It did not count its memory as lost.

**The cause.** The check for [a peer's disk](peers-disk.md) looked at the seat and the key, and both were its own. The other shard had signed more batches, in an epoch of the same number.

**The fix.** A log with another shard's batches counts as lost memory too.

**The tests.** `TestAnOperatorOnAnotherShardsLogRejoins` in the simulator, and a mutation that takes the fix out.

**The cost.** Nothing.

**Tried against it.** In 200 random runs an operator was started on a log from any moment of another shard, amid restarts and changes of epoch, with its own ledger or none. It always counted its memory as lost, and not again at its next restart.
A log whose last epoch has no batch would pass, but in the one script that aimed at that, the epoch's first frame had one. The log of the same shard in another registry did pass.
