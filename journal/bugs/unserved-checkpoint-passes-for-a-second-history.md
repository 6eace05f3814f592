# A download that stalled passed for a registry that had gone back

**Found by** a tester, a model, during the round that followed 344c211f.

**How it showed.** The one current honest operator among nine showed its checkpoint, but its pages never came. `ark zone` exported an old checkpoint, and `ark audit` reported a second history.

**The cause.** A later checkpoint that was not served was taken for a liar's, and then ignored.

**The fix.** An audit reports a second history only if the newest checkpoint that was shown is behind too. A follower fails as unreachable if its copy is more than one checkpoint behind that one, and lacks pages of it. Liars cannot cause that, since five honest operators have stored the checkpoint before any that is certified.

**The cost.** None.

**The test.** `TestAnOldLedgerPassesOnlyIfAQuorumThatRemembersHasNoNewer`.
