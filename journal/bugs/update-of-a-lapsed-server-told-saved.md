# A new line for a lapsed name server was called saved

**It is fixed.** It was found by a tester, a model.

**How it showed.** After `host.ark` had been released and claimed again, `ark updates` said NOERROR to a delegation to `ns.host.ark`, and no gateway served it. `ark add` and `ark set` said Saved.

**The cause.** A new line takes the pin of an old line for the same server, and these writers judged only the name's text.

**The fix.** They [compare what is served](../what-is-served.md), and refuse a record that would not be. `ark updates` no longer shows a lapsed record, and an update that cannot be pinned fails alone.

**The cost.** An update or a query at `ark updates` also looks up the names of the name servers under .ark.

**The test.** `TestNoEditIsSavedForAServerThatHasLapsed` and `TestAnUpdateIsNotToldSavedForAServerThatHasLapsed`.

**Its script** now cannot tell, since the same claim after a release needs `--from`. With that added, it passes.
