# A misled operator with a damaged ledger did not return

**Found by** [the ninth attack](../attacks-on-the-fixes.md#the-ninth-on-laggards), in the simulator.

**How it showed.** A retired key had led four operators to higher numbers than the true shard's. One of them restarted with a rotten page in that ledger, which no peer could mend. It heard the truth, and stayed out. Beside silent liars nothing was certified.

**The cause.** Its log said that it must not resume below the forged number. It set that aside only if a true checkpoint disproved its ledger's, and a damaged ledger shows none.

**The fix.** If its ledger is damaged, or behind its log, it judges the numbers in its log in the same way.

**The test.** `TestAMisledLaggardReturnsThoughItsLedgerIsDamaged` in the simulator, with a mutation.

**The cost.** None.
