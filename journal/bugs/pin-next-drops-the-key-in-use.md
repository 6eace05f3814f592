# `ark pin --next` hid the key in use

**It is fixed.** It was found by a tester, a model.

**How it showed.** With `www CNAME @`, `--next --host @,www` gave `www` a first pin of its own, and its visitors were told of an impostor. A second tester reported it as next-pin-hides-the-current-key.

**The cause.** The command kept only the pins at that label in the name's own text.

**The fix.** It starts from the keys that a visitor accepts, by the proxy's own function. It refuses if those are on a delegation's servers.

**The test.** `TestTheNextPinKeepsTheKeysThatVisitorsAccept`.
