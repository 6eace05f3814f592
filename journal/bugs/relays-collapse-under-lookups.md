# An overloaded relay answers far fewer lookups than it could

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** [a run of four shards](../final-runs.md) at a million lookups a second. The relays fell from 74,000 answers a second to 15,000, and over half the claims had no outcome. A tester, a model, saw the same at one relay with 15% of a core.

**The likely cause.** Nothing puts the following of the ledger before lookups. Once a relay trails by more checkpoints than the operators remember, no statement satisfies it, yet it works on each question for 3 s. No cure has been tried.

**The test.** `TestAMirrorThatTrailsTooFarRefusesLookupsAtOnce`, in internal/server/mirror, shows that wasted work, and not the collapse.
