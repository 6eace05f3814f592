# With `--upstream`, a DS query through an owner's alias denied a DS record that the ledger has

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** A delegated name had `www CNAME @` at its own server. A DS query for `www` got the alias and that server's denial, where a BIND resolver gave the DS record.

**The cause.** The gateway believed a server about its whole zone, but the DS records of a zone's top belong to its parent.

**The fix.** A DS query whose alias leads to the zone's top is asked afresh, from the registry down.

**The cost.** One more lookup for such a query.

**The test.** `TestAnOwnersServerCannotDenyItsOwnDSRecordThroughAnAlias`.
