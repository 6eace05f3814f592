# Pins that could not be proven counted as none

**It is fixed.** It was found by a tester, a model.

**How it showed.** `_443._tcp.www` was a CNAME out of .ark, and `ark browse` took the key of the owner of `www`'s target.

**The cause.** One result stood for both "cannot be proven" and "proven absent".

**The fix.** An alias in the place of a host's pins is that host's own choice, wherever it leads. The exception is the wildcard or DNAME that makes the host itself an alias.

**The test.** `TestAnAliasWithPinsOfItsOwnTakesNoneFromAStranger` and `TestTheSharedCasesOfKeys`.
