# A free name whose claim was contested in a rescue stayed frozen for good

**It is fixed.** A model that read the documents found it.

**How it showed.** An honest survey said that one claim had won, and a liar's that another had. Neither was saved, so no certificate came, and nobody could claim the name even if both claimants agreed.

**The cause.** A claim's slot had no [stakes](frozen-for-good.md). Releases were read from the ledger, and a verdict on a sealed claim must not depend on how far that has come.

**The fix.** Each claimant gets a stake. The fold counts releases by its own state, which is a function of the log. A frozen record is never endorsed ahead of the log, so a late certificate cannot rival a new claim.

**The cost.** Two markers for each claimant.

**What is left.** A claimant who keeps its stake keeps the name out of use, as it could by owning it. That looks just like a saved claim whose owner is slow.

**Since then** [a rescue replays proofs](../rescue-by-replay.md) and freezes nothing, so a liar's word cannot block a free name: `TestAttackByContestingSavedWritesInARescue` in the simulator. `TestItThawsOnceEveryThawTokenIsReleased` in internal/server/rescue thaws an update that an older rescue froze. No test thaws such a claim by its claimants' tokens.
