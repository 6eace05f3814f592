# After a rescue, `ark renew` puts back a name server or a typed `$INCLUDE` line whose name a stranger has claimed meanwhile

**Found by** a tester, a model.

**How it shows.** A rescue leaves out the claim of hosting.ark, and another home's write that depends on that name. A stranger claims it [before its owner renews](rescue-loses-unlisted.md). `ark renew` then puts the dependent write back, and the stranger answers for it.

**The cause.** A record does not say who had the other name. `ark renew` [waits while that name is free](renew-delegates-to-a-free-name.md), but knows a stranger only by a certificate, which only [`ark appoint`](renew-appoints-a-stranger.md), `ark entrust` and `ark redeem` keep.

**The cure.** `ark renew` puts nothing back, and a record [pins its references](../references.md). If its owner submits it again, the reference to the stranger's name has lapsed.

**The test.** `TestALostWriteThatIsSubmittedAgainDelegatesToNoStranger` in internal/cli/own.
