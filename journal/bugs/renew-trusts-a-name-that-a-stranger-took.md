# After a rescue, `ark renew` puts back a name server or a typed `$INCLUDE` line whose name a stranger has claimed meanwhile

**It is open.**

**Found by** a tester, a model.

**How it shows.** A rescue leaves out the claim of hosting.ark, and another home's write that depends on that name. A stranger claims it [before its owner renews](rescue-loses-unlisted.md). `ark renew` then puts the dependent write back, and the stranger answers for it.

**The cause.** A record does not say who had the other name. `ark renew` [waits while that name is free](renew-delegates-to-a-free-name.md), but knows a stranger only by a certificate, which only [`ark appoint`](renew-appoints-a-stranger.md), `ark entrust` and `ark redeem` keep.

**What would cure it** is that every command, job and gateway notes the version of each name that it has checked for a write, and that `ark renew` compares those. That was not tried.

**The test.** `TestRenewDelegatesToNoStrangerWhoHasClaimedTheServersName` in internal/cli/own, which is expected to fail.

A stranger can also claim the server's name after `ark renew`, if the write was a claim, which [does not wait](renew-waits-in-a-ring.md), or if that name had been released. Both get a warning.
