# After a catch-up, one sponsor could be billed for another's claim

**It is fixed.** A tester, a model, found it in the fix of [restart-spends-anothers-quota](restart-spends-anothers-quota.md). No release had it.

**How it showed.** One sponsor's bundle never left the seat, and a second's was entered just as the operator was killed. The operator returned by a checkpoint, and billed the first.

**The cause.** The allowance shows how much was paid, and the desk gave that to the oldest open tabs.

**The fix.** A sponsor is billed only for the part of the payment that all the others' open tabs together cannot explain. The quotas must still bear all of it, so the first sponsor's quota may be the one that does.

**The test.** `TestNoSponsorIsBilledForAnUnseenPaymentThatMayBeAnothers`, in internal/core/desk.
