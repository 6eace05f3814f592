# A pinned alias took a stranger's key on another port

**It is fixed.** It was found by a tester, a model.

**How it showed.** `shop CNAME host.ark.` was pinned for port 443. Whoever claimed `host.ark` pinned 8443, and Chromium sent the site's cookie there.

**The cause.** Pins are by port, but cookies are by host.

**The fix.** An alias that has a pin for any port takes none from another party: another name, the manager, or a delegation. In a delegated zone only port 443 can be asked for. A wildcard CNAME no longer lets its target choose the key of the host above it. `ark pin` says what to do about a wildcard CNAME or a DNAME, which cannot be pinned.

**The cost.** Such an alias must be pinned for each port that it uses.

**The test.** `TestAnAliasWithPinsOfItsOwnTakesNoneFromAStranger` and `TestTheSharedCasesOfKeys`.
