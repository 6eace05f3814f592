# A mirror whose `claims_per_source` is under 157 holds all its HTTP callers together to that limit

**It is fixed.** The default of 2,000 was not affected.

**Found by** a tester, a model, in the cure of [small-mobs-stop-gateways](small-mobs-stop-gateways.md).

**How it shows.** With a limit of 2, and 200 addresses that each posted one claim within ten seconds, 174 got 503. 691265f4 took them all.

**The cause.** The gateway cannot see what a seat allows it, and takes its own limit for the seat's.

**The fix.** A seat that refuses a claim for its source's own budget states that budget's rate, in a last field of the refusal, which older programs pass over. The [gateway](../../internal/gateway/httpapi/forward.go) keeps to four fifths of it for a minute, and the refused claim queues again within its 5 s. The gateway's own limit applies only to each caller.

The rate is not guessed from refusals, since an overloaded seat refuses too. Claims would then queue at the gateway, when their callers should hear at once and turn to another seat.

**A fault of the first fix.** A tester, a model, sent 100 claims a second to a seat that allows 10. They waited in the places that all seats share, so other seats' claims took a median of 7 s, and refusals 11 s. A claim now waits for the seat's budget before it takes a place, and beyond 2 s of that budget the caller that has asked for most is refused at once. In the same run, other seats' claims take 0.1 s. `TestACrowdAtASeatWithALowLimitHoldsUpNoOtherSeatsClaims` shows it.

**The cost.** Once a minute, a gateway under a mob overruns such a seat until the first refusal is back.

**The tests.** `TestAGatewaysLimitForOneCallerDoesNotBindThemAll`, and `TestAGatewaySharesOutABudgetAtASeatThatIsLowerThanItsOwnLimit` for the opposite case.
