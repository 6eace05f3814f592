# A version that a rescue by 691265f4 froze stayed frozen if it had no certificate

**It is fixed.** A model that read the code found it.

**How it showed.** That release gave out no [stakes](frozen-for-good.md), and a later rescue gave none either.

**The cause.** The ledger has only a hash of the slot. Who may have bought the name was in that rescue's surveys, and a stake for the owner alone would let a seller undo a saved sale.

**The fix.** A later rescue tries the next version of every held name against the markers. For each that is frozen without stakes, it gives one to the owner and one to each operator key. The version thaws once the owner and nine parties have released theirs. The parties stand in for the buyers, whom the old surveys name; nine of them could give the write up by a rescue anyway.

**The cost.** It takes another rescue. A plan reads the whole ledger if an earlier rescue has frozen anything, which was not timed. The model in spec/rescue does not have these stakes.

**What is left.** [A free name that such a rescue froze](stakeless-claim-stays-frozen.md) has no owner to consent.

**Since then** [a rescue replays proofs](../rescue-by-replay.md) and freezes nothing, so it gives out no stakes either, and this fix and its test are gone. Such a version [waits for its certificate](../../docs/recovery.md#frozen-writes), unless a rescue with 95d457b7 has given it stakes. No test thaws it by those.
