# A copied file ran one shard twice, and another not at all

**Found by** the review of d98578b, in its part on the runbook.

**How it showed.** `1.toml` was a copy of `0.toml` with another `data` and other ports, but the same `shard`. `init` and `check` accepted both, and the key ran twice for shard 0.

**The fix.** `ark operator check` refuses two files with one registry, key and shard.

**What was tried against it.** That helps only those who give `check` both files. So the software no longer depends on it: a machine's shards share one [keep](../../docs/operator-files.md#the-rollback-guard), in which each shard has a directory that is locked while it runs.
The second process does not start, and once the first has run, `init` refuses too. It costs nothing.

**The tests** are the scripts `twice`, for `check`, and `keep`, for the lock.

**An independent attempt to break it** found, by reading, no way round the lock for files that name one keep. A second process on a copied directory [did not ask the peers](second-process.md), and now does.

**What is left.** Files that name no `keep`, unlike the sample, get one beside each data directory. The second process is then caught only if it starts without `init`, when it [asks the peers](second-process.md).
