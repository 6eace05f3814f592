# A plain claim of a released name missed its draw if one lookup was refused

**It is fixed.** A model found it by reading.

**How it showed.** With real servers in one process, private lookups were refused for the first six seconds of a window. `Claim` of a released name then lost to a rival without having been in its draw.

**The cause.** `Claim` sends version 1, and during draws reads the name meanwhile, to learn whether it has been released. It made that read only once. After a refusal, version 1 waited out the window in vain.

**The fix.** The read is made again after each passing failure, with the usual back-off, until the claim ends. A repeated claim already did that, and the two share the loop.

**The cost.** While lookups are refused in a draw, a client with waiting claims goes on trying one list at a time.

**Since then** [a claim links to no release](../claims-without-a-link.md), so it enters the draw with no lookup. The test is `TestAPlainClaimOfAReleasedNameSendsOneEnvelopeAndReadsNothing`, in client. A claim that may be a repetition still needs the read: `TestARequestsClaimOfAReleasedNameEntersThatDrawThoughItsFirstLookupIsRefused`.
