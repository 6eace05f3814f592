# Python could not read a list from a registry that has relays and no mirrors

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** `lookup_all` of 250 names raised `ConnectionError`, though the registry was idle.

**The cause.** Python asked only the genesis file's mirrors and the operators, and an operator with relays answers few names for strangers.

**The fix.** It asks the roster's relays before the operators.

**The cost.** In an outage there are more servers to try.

**The test.** python/tests/test_addresses.py.
