# After a rescue, `ark renew` refused a saved sale, since an earlier delegation's server was in a released name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out a delegation, a sale, the buyer's move to other servers, and the release of the old server's name. The release came back first. The seller's `ark renew` then waited for good, and advised giving the writes up.

**The cause.** [The wait for a server's name](renew-delegates-to-a-free-name.md) took a released name for one that had yet to come back. Only the buyer's home knew that the server had been dropped.

**The fix.** It waits only for a name that has never been claimed, and its message says that claiming that name ends the wait.

**The cost.** A delegation to a released name comes back, with a warning. If the release came after the rescue, or a later claim was left out, that name is free for a stranger until its owner acts.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. No write waits for its server's name: `TestALostWriteThatIsSubmittedAgainDelegatesToNoStranger` in internal/cli/own submits one whose server's claim has not come back.
