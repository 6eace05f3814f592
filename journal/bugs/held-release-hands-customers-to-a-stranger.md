# A manager's release was held back while a stranger's claim went out

**It is fixed.** It was found by a tester, a model.

**How it showed.** 300 names included `hosting.ark`, and had a server in it. For 31 s after its release, a zone transfer had both those NS records and the stranger's address for that server.

**The cause.** The pacer held an included name at its old version, whatever came after.

**The fix.** A release that ends a line in force is never held. Later releases of that name are, so a stranger cannot use them to flood the increments.

**The test.** `TestAManagersReleaseIsNotHeldBack`.
