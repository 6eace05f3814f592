# A shard that was down stopped the protection of a name in another

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** `ark protect` exited with 6, since the names that include the name could not be found.

**The cause.** The search needed every shard.

**The fix.** Each shard is searched apart, and one that fails leaves the search [unfinished](protect-misses-a-customer.md), with a warning.

**The test.** `TestAShardThatIsDownOnlyLeavesTheSearchForIncludersUnfinished`.
