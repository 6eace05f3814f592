# Protecting a manager took its customers' records away

**It is fixed only where the ledger can be read in 20 s, with no shard down.** It was found by a model that read [the new rules](../what-is-served.md#protection), before their release.

**How it shows.** `shop.ark` includes `plan.ark`. `ark protect plan` moves that name's records to a manager of its own, and `shop.ark` serves none of them, since an included name's own `$INCLUDE` line does nothing.

**The cause.** Nothing in the registry says which names include a name.

**What is done.** Before it moves a name's records, `ark protect` waits for a new checkpoint, and reads the ledger for names that include it. If one does, the records stay. If the time runs out, or a shard is down, it warns, and moves them. To keep them whenever it cannot tell would leave every owner in a large registry with everyday edits that are refused.

**The cure** is an index of includers, or to let an included name include one more, which would change the meaning of signed data.

**The cost.** Protecting a name with records takes up to 20 s more, for the checkpoint and the search.

**The tests.** `TestProtectingAManagerLeavesItsCustomersTheirRecords`, and for what is left `TestProtectingAManagerInALargeRegistryLeavesItsCustomersTheirRecords`, which is marked.
