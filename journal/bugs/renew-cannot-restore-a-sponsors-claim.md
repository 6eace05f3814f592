# `ark renew` could not put back a sponsor's claim if the public had no quota

**It is fixed.** A tester, a model, found it.

**The cause.** [Saving a claim again](rescue-loses-unlisted.md) costs its price, and the command could only claim as one of the public.

**The fix.** It takes `--sponsor` and `--sponsor-seats`.

**The test.** `TestRenewPutsBackWritesThatNoSurveyShowed`, in internal/cli/own, gives those flags, in a registry with no quotas.
