# After a rescue that left out a release, `ark claim` exited with 0, and `ark renew` then freed the name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The claim was told that the name was already as it asked. So was a release, though the home's later claim was left out.

**The cause.** [The guard](renew-undoes-a-later-change.md) saw only the claim's version 1, which was decided. It also passed over a request that the keys could not sign.

**The fix.** If a new request's version is decided, the guard goes on to the version after the newest. It no longer asks who can sign.

**The cost.** None.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. So it undoes nothing, and a command that needs no record is not refused. `TestLostWritesComeBackOnlyByTheCommandsThatRenewPrints` in internal/cli/own shows that it writes nothing.
