# A stale lookup was refused just after a change of key

**Found by** a tester, a model, at 344c211f.

**How it showed.** Eight operators showed a record between a change of key and the next checkpoint. With the default settings, 20 of 20 clients were refused.

**The cause.** The lookup that hides a name lacked [the rule of five operators](no-read-between-keys.md).

**The fix.** That of [stale-lookup-denies-a-saved-name](stale-lookup-denies-a-saved-name.md).

**The cost.** None beyond that one's.

**The test.** `TestAHiddenStaleLookupIsAnsweredBetweenKeysAndShowsNoFreeName`.
