# An operator with an old disk completed the quorum for an old zone

**Found by** a tester, a model, during the round that followed 344c211f.

**How it showed.** Four laggards, four liars and one honest operator that was recovering from a backup answered. `ark zone` exported a former owner's address, and `ark audit` reported a second history.

**The cause.** Nine are asked because one of them has signed the newest checkpoint. That holds only for operators that have forgotten nothing.

**The fix.** An audit asks each operator for its status before its checkpoint. Only one that is live and proven, and speaks with its own key, counts towards the nine.

**The cost.** `ark zone` and the primary wait while fewer than nine have rejoined, as fresh lookups do.

**The test.** `TestAnOldLedgerPassesOnlyIfAQuorumThatRemembersHasNoNewer`.
