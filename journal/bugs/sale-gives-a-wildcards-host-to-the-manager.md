# A sale gave the manager a key through the owner's wildcard alias

**It is fixed.** It was found by a tester, a model, in [the new rules](../what-is-served.md) before their release.

**How it showed.** With `blogs CNAME @` and `*.blogs CNAME app`, the manager's pin at `app` counted for `blogs` once a transfer had copied it.

**The cause.** The copy knew only one of the two rules by which another party's pins do not count.

**The fix.** It compares each host's keys before and after, guards those that differ, and fails if any still does.

**The test.** `TestASaleGivesTheManagerNoKeyThroughAWildcardAlias`.
