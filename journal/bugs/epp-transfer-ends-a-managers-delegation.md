# An EPP transfer ended a delegation into the manager's name

**It is fixed.** It was found by a tester, a model.

**How it showed.** `shop.ark` included `hosting.ark`, which delegated it to `ns.hosting.ark`. The transfer got 1000, and the name stopped resolving.

**The cause.** A server inside the included name has no tie, so its tenure was stored as zero. Zero in a record stands for a claim's own tenure, so the pin was one that no name has.

**The fix.** Such a server gets the manager's tenure, and nothing is pinned from zero.

**The test.** `TestATransferKeepsADelegationIntoTheManagersName`.
