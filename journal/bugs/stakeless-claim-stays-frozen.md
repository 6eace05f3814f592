# A free name that a rescue by 691265f4 froze stays frozen if no claim of it has a certificate

A tester, a model, showed that [belated stakes](stakeless-slot-stays-frozen.md) leave it out.

**The cause.** The ledger has only a hash of the slot. Its claimants were in that rescue's surveys, which nothing certifies or keeps.

**What was tried.** With [a patch](../../experiments/recovery/parties-thaw-a-claim.patch), a later rescue gives the parties alone stakes in such a name, if a survey shows a claim of it. The marked test passes. But the patch's own test shows a rival taking a saved claim whose owner holds the certificate and has given nothing up.

**The outcome.** [No rescue freezes anything now](../rescue-by-replay.md), so no further name can come to this. One that 691265f4 froze is [a limit](../impossible.md#a-write-whose-signers-are-all-gone): no rule frees it and also keeps a saved claim whose owner is away.

A tester, a model, showed it on real processes as `claim-frozen-by-an-old-rescue`.
