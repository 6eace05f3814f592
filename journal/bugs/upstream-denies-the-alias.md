# An answer through an alias into .ark came with the root's proof that there is no .ark

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** With `--upstream`, a name outside .ark whose CNAME leads into it got the right records, and beside them the root's NSEC records.

**The cause.** The upstream follows the alias by itself. The gateway kept all of its proofs about names outside .ark, since one may show that a wildcard applies.

**The fix.** Where an alias leads from the upstream into .ark, the records of the root and of top-level names are left out.

**The cost.** None.

**The test.** `TestAnAliasIntoTheRegistryComesWithoutTheRootsDenialOfIt`.
