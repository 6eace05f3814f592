# After a rescue, an old draft could take the place of a saved update

**It is fixed.** A model that read the documents found it, and a tester, a model, showed it on real processes.

**How it showed.** An update was saved, and five of its signers lost their disks. One false survey endorsed a second draft of the owner's, so the plan called the version frozen. A third draft, signed before the rescue, was then saved there, and `ark renew` said that the first had been given up.

**The cause.** Where the name could not have changed hands, the plan froze only the records that it knew, so that the owner could sign another. An operator cannot tell when a record was signed.

**The fix.** The plan always freezes the whole slot. An owner with no certificate [releases a stake](frozen-for-good.md). That costs such an owner one more command. What an earlier release's rescue has frozen stays as it is.

**Since then** [a rescue replays proofs](../rescue-by-replay.md) and freezes nothing, so a saved update is carried over by its proof, whatever false surveys say: `TestAttackByContestingSavedWritesInARescue` in the simulator, and `TestWhatIsCarriedOver` in internal/server/rescue.
