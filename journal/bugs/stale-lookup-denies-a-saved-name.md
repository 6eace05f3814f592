# A stale lookup called a saved name unclaimed

**Found by** a tester, a model, at 344c211f.

**How it showed.** One mirror came back with an empty disk. With the default settings, `LookupStale` told 7 to 12 of 20 new clients that a saved name had never been claimed.

**The cause.** The lookup that hides a name took its absence from one server's leaves. It was a second path, without the rules that [the first](old-mirror-answers.md) had gained.

**The fix.** Both paths go through `peekAll`, which asks every server and lets the newest checkpoint win. Only the request differs: a hiding one peeks at the horizon, which a server refuses while it is unfit, and then fetches the name's branch. Servers that have the same tree share one copy of the branch.

**The cost.** A hidden stale lookup asks every server, as a plain one does, and no longer uses a cached branch.

**The test.** `TestAServerWithAnEmptyLedgerCannotDenyANameToAHiddenStaleLookup`.
