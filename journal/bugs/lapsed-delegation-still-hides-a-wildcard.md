# At the DNS gateway a lapsed delegation still hid a wildcard

**It is fixed.** It was found by a tester, a model.

**How it showed.** Beside `* A`, a lapsed `_acme-challenge.www NS` left `www` with no address, though the export gave it one.

**The cause.** The gateway judged only the delegation at or above the host.

**The fix.** It judges each server [that bears on the answer](../what-is-served.md), and works the records out again without those that have lapsed.

**The test.** `TestALapsedDelegationHidesNoWildcard` and `TestAllGatewaysAgreeAndNobodyElseGainsAKeyForAnOwnersHost`.
