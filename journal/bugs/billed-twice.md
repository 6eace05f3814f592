# A claim that was handed in again after the operator's restart was billed again

**It is fixed.** A model that read the documents found it.

**The cause.** The identities of the envelopes that had been billed were only in memory.

**The fix.** A paid tab stays in the [stored books](restart-spends-anothers-quota.md) for ten checkpoints, and for as long as its bundle waits for a draw. A restarted desk takes the identities back from there. The seat may pay again for such a claim, and that comes out of the same sponsor's quota.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs, and a repeat cannot count. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator hands each claim to two seats again and again, kills one of them, and demands an exact bill.
