# `ark renew` could not put back a sponsor's claim if the public had no quota

**It is fixed.** A tester, a model, found it.

**The cause.** [Saving a claim again](rescue-loses-unlisted.md) costs its price, and the command could only claim as one of the public.

**The fix.** It takes `--sponsor` and `--sponsor-seats`.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. `ark submit` takes those flags. `TestALostClaimCanBeSubmittedAgainAsASponsors` in internal/cli/own gives them, in a registry with no quotas.
