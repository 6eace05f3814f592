# The same files gave different plans of a rescue

**Found by** a tester of the fixes, on real processes. A cure of [salvage-stops-at-a-header](salvage-stops-at-a-header.md) had brought it in.

**How it showed.** With `--despite-newer-checkpoint`, one liar's copy of the ledger, and one bad bit in each honest copy, 20 runs of `ark rescue plan` gave 12 fingerprints. So nine parties could not agree on one.
The liar's claims won up to 4 of 6 saved names, which the plan listed. If its page covered the true ones, they won in every run.

**The cause.** A page that lay within another ranked below it, since it might be only a record's data. Two pages in the same place compared equal, so the order of a map decided which lay within which.
And the rule could not be right: an honest page around a stranger's lookalike looks just like a liar's page around a true one.

**The fix.** The rank is gone. Of rival records in salvaged pages, the one that most copies have is carried over, and if they tie none is. The plan lists the slot either way. A stranger's lookalike shows only in a copy that is damaged just there, so it loses.

A search for more of the kind found three places where the order of the arguments mattered, the first two only after retired keys had been misused:

- Of two ledgers whose checkpoints had the same roster and number, the first was kept. Their encodings now decide.
- Of two certificates for rival changes of roster, the first was followed. The plan now refuses, as it does for two chains.
- Of two proofs of one change, the first was kept, and with it the checkpoint that it shows. The chains are now read in the order of their encodings.

**The tests.** `TestALiarsPageThatCoversATrueOneDoesNotOutrankIt`, now with a damaged honest copy too, and the three of `order_test.go`. The tester's files gave one fingerprint in 20 runs while all such rivals tied, and one in 6 with the count.

**The cost.** Liars' copies win if they outnumber the honest ones that have the page. Their endorsement could always do as much, and the slot is listed.
