# A claim that a rescue kept was billed twice if its client had no answer and sent it again

**It is fixed.** A tester, a model, found it.

**How it showed.** A job of 2,000 rows that waited through a rescue was billed 44 to 256 claims too many.

**The cause.** The client seals the record again for the new roster. A seat billed when it paid, and so knew a repeat only by its envelope.

**The fix.** A seat bills at the claim's verdict, when it has seen the record. It does not bill a record that it has lately billed, or that the ledger has already. A seat that catches up past the verdict bills by the envelope, as before.

**The cost.** Eight more bytes in `quotas` for each recent claim. The second envelope still comes out of the sponsor's quota, since the seat pays for it.

**What is left.** [A seat that was away at the verdict](absent-seat-bills-a-repeat.md) can still bill a repeat.

**The test.** `TestAClaimThatARescueHasKeptIsNotBilledAgain` and `TestAJobThatARescueCutsShortIsBilledOnce`, in internal/server/operator.
