# New clients that waited for a proof of the roster made those proofs slower

**Who found it** is not recorded.

**How it showed.** A new client's first claim [waits for a lookup](sealed-for-an-old-roster.md). When that was slow, the Go client dialled more seats, as it does for any slow lookup. In a rush a crowd of new clients all did so, and slowed lookups further.

**The cause.** The lookup that only proves the roster was hurried like one that a caller has asked for.

**The fix.** While a server that was asked still owes its answer, such a lookup has no more seats dialled for 1.25 s.

**The test.** `TestASlowProofCostsANewClientNoMoreConnections`.

**The cost.** A new client whose nearest seats sit on that lookup turns to others later. Neither that nor the gain in a rush has a recorded figure.

**Tried against it.** No attempt is recorded.
