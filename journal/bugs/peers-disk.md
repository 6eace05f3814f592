# An operator on a copy of a peer's directory voted at once

**Found by** the review of d98578b, in its second look at safety, and also in its part on the runbook.

**How it showed.** An administrator copied a peer's directory to save the download. The operator was live at once in an epoch in which it had forgotten what it said, although all twelve peers answered.

**The cause.** The check for an old disk compared counts of batches, and the peer had signed more. Nothing looked at whose batches the log held.

**The fix.** A log with another seat's batches counts as lost memory.

**The tests.** `TestAnOperatorOnAPeersDiskRejoins` in the simulator. A mutation takes the fix out, and must be caught.

**The cost.** Nothing.

**Tried against it.** A second reader made 269 random runs of the simulator, mostly of four seats, in which operators were started 428 times on a peer's present or older directory. Two runs ended because the referee judged the borrowed disk as the operator's own before it had started, and the rest passed. A script with the operator's own log of [another shard](other-shards-log.md) got through, and that is fixed.
