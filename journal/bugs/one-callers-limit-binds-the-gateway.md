# A mirror whose `claims_per_source` is under 157 holds all its HTTP callers together to that limit

**It is open.** The default of 2,000 is not affected.

**Found by** a tester, a model, in the cure of [small-mobs-stop-gateways](small-mobs-stop-gateways.md).

**How it shows.** With a limit of 2, and 200 addresses that each posted one claim within ten seconds, 174 got 503. 691265f4 took them all.

**The cause.** The gateway cannot see what a seat allows it, and takes its own limit for the seat's.

**The cure stays,** since without it a few strangers can shut everybody else out of a seat that has a low limit, whereas the mirror's own administrator can end this. No fix has been tried. The gateway could learn each seat's rate from its refusals.

**The test.** `TestAGatewaysLimitForOneCallerDoesNotBindThemAll` is expected to fail.
