# Claims that waited for one seat held up a gateway's claims for the others

**It is fixed.** No release had it.

**Found by** a tester, a model, on real processes. It came with the cure of [one-callers-limit-binds-the-gateway](one-callers-limit-binds-the-gateway.md). Claims for other seats took 7 to 8 s.

**The cause.** Claims that waited for the budget of a seat with a low limit held all 256 of the gateway's shared places.

**The fix.** A claim holds no shared place while it waits for its seat. The others then took 0.1 s.

**The test.** `TestACrowdAtASeatWithALowLimitHoldsUpNoOtherSeatsClaims` in internal/gateway/httpapi.
