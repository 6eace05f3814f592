# After a rescue, `ark renew` delegated a name to a server in a free name

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** The claim of the server's name had been left out too, or an EPP delete had released that name while only a left-out write used it. A stranger then claimed it.

**The cause.** `ark renew` did not make the check that every new delegation passes. The gateway forgot a domain's servers when it found the write gone.

**The fix.** Such a write waits until its server's name [has been claimed](renew-waits-for-a-released-server.md), unless the home's last version has dropped that server. The gateway keeps those servers among its sightings, and refuses the delete while the name that had them has a left-out write.

**The cost.** The name's later versions wait too. If a stranger has claimed the server's name before `ark renew` runs, [the delegation comes back all the same](renew-trusts-a-name-that-a-stranger-took.md).

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. A delegation [names its server's tenure](../references.md), so it leads to no stranger: `TestALostWriteThatIsSubmittedAgainDelegatesToNoStranger` in internal/cli/own.
