# A mirror that was cut off gave an old list of a key's names as whole

**It is fixed.** A tester, a model, found it.

**How it showed.** `ark list --key`, through a mirror that had lost its route to the operators, left out a name that had been claimed 30 s before, and exited with 0.

**The cause.** The mirror listed names whenever it could answer stale lookups. Those state their age, and a list does not.

**The fix.** It lists names only if a quorum has shown within ten seconds that its ledger is up to date. So no mirror lists names in an outage, when the reader could prove none of them anyway.

**The test.** `TestAMirrorThatHearsNoOperatorStopsListingNames`.
