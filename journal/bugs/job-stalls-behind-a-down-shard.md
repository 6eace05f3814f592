# With one shard down, a large job left rows of the other undone

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Of 6,000 claims in two shards, only 1,867 of the live shard's were saved.

**The cause.** [The ramp](large-job-fails-on-a-slow-link.md) was one for all shards, and rows that had no answer kept their places in it.

**The fix.** Each shard has its own.

**The cost.** A job begins 256 rows for each shard.

**The test.** `TestAShardThatIsDownHoldsUpNoRowOfAnother` in internal/cli/bulk.
