# A version that a rescue by 691265f4 froze stays frozen if it has no certificate

**It is open.** A model that read the code found it.

**How it shows.** That release gave out no [stakes](frozen-for-good.md), so the owners have nothing to release. A later rescue gives none either.

**Why it stays.** The ledger has only a hash of the frozen slot. Who may have bought the name there was in that rescue's surveys, which nothing certifies or keeps. A stake for the present owner alone would let a seller undo a saved sale, as [the model](../../spec/rescue/stakes.go) shows without the rule "a recipient has a stake too". No cure was built.

**The test.** `TestASlotThatWasFrozenWithoutStakesCanBeGivenUp`, in internal/server/rescue, is expected to fail.
