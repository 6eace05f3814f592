# A claim that was handed in again after the operator's restart was billed again

**It is fixed.** A model that read the documents found it.

**The cause.** The identities of the envelopes that had been billed were only in memory.

**The fix.** A paid tab stays in the [stored books](restart-spends-anothers-quota.md) for ten checkpoints, and for as long as its bundle waits for a draw. A restarted desk takes the identities back from there. The seat may pay again for such a claim, and that comes out of the same sponsor's quota.

**The test.** `TestAnEnvelopeThatIsHandedInAgainAfterARestartIsNotBilledAgain`, in internal/core/desk.
