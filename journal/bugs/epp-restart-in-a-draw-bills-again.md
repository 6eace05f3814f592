# A restart of the EPP gateway during a draw billed its creates again.

**It is fixed.** It was found by a tester, a model.

**How it showed.** Ten creates that waited for a draw were billed as 25 claims.

**The cause.** A seat knows a repeat by its envelope, and the stored record was sealed anew. A loser was also signed and sent once more.

**The fix.** The gateway stores a random secret, from which the client derives each record's envelope, so a restart sends the same bytes. The ten creates are billed as ten claims. To wait for the window's end before resuming was rejected, since a claim that had never left would miss its draw. A change of roster still needs a new envelope. [The commands](restarted-claim-billed-twice.md) had the same fault.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a new envelope is not billed again, and the secret is gone. `TestARestartedGatewaySendsTheVerySameClaim` in internal/gateway/epp shows that the record stays the same, and `TestBillsAreExactBesideKillsAndLostDisks` in the simulator that it is billed once.
