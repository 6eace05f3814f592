# Over 256 kbit/s, `ark lookup` and `ark available` were refused for a name that had been edited

**It is fixed.** A tester, a model, found it. No release had it.

**The cause.** [To hide a release](released-name-leaks.md), they fetched the records of up to 512 neighbours at once, and a lookup has five seconds.

**The fix.** `ark lookup` fetches none, and `ark available` fetches them in parts.

**The cost.** With 240 neighbours of 550 bytes, `ark available` took 17 s over that link in one run, against 1 to 3 s before it hid releases.

**The test.** `TestAnEditedNameAmongLargeNeighboursIsCheckedOverASlowLink`.
