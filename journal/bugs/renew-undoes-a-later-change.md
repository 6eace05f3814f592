# After a rescue, `ark renew` undid a later change that had needed no record

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out a hold, a DS record and an `ark add`. Commands that took them back got 1000 or exited with 0, since the rescued ledger was already as they asked. `ark renew` then put the older writes back.

**The cause.** The guards against taking a left-out version ran only if a record was to be signed.

**The fix.** A command, and an EPP command on a domain or on a host in it, asks [the guard](updates-buries-a-write-behind-a-gap.md) as soon as it has read the name.

**The cost.** Until `ark renew` has run, even a change of such a domain's contacts gets 2400.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. So it undoes nothing, and a command that needs no record is not refused. `TestLostWritesComeBackOnlyByTheCommandsThatRenewPrints` in internal/cli/own shows that it writes nothing.
