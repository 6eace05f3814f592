# A deceived operator stopped when it was shown a later checkpoint with fewer pages

**Found by** seed 13019540 of the simulator.

**How it showed.** Retired keys led an operator that had missed the changes of roster onto a forged ledger. It was then shown a later checkpoint with fewer pages, before it knew that its own had retired signers. It stopped with "the ledger has moved on", and needed a restart. It has not been shown on real processes.

**The cause.** The operator began a leap to a checkpoint that its ledger had to refuse, and took the refusal for a failure of its disk. A checkpoint with as many pages, but others, stopped it too.

**The fix.** It ignores a later checkpoint that adds no pages and yet has others, for as long as nothing shows that its own is the false one. Once the changes of roster have come, the forged ledger gives way as before.
The first cure let the leap fail without stopping the operator. A tester showed that a liar could then have it repeated without end, which put 182 MB in the log in 5 simulated seconds. So it was undone.

**The test.** `TestADeceivedOperatorIgnoresALaterCheckpointThatItsLedgerExcludes` in the simulator. The seed passes too.

**The cost.** Such an operator stays on the forged ledger until it hears of the changes, as it would if it had been shown nothing more.

**Tried against it.** A contradicting checkpoint with more pages did not stop it, but [could fill its disk](repeated-leaps.md).
