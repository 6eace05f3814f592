# A few callers of a gateway could have everybody else's claims refused

**It is fixed.**

**Found by** a model that read the documents.

**How it showed.** Eight callers post claims to an HTTP gateway, each within its own budget. In one simulated run with the rates scaled down, 9 of 10 other callers were refused their only claim.
By reading, the same holds for updates and histories, and [forged queries can spend a DNS gateway's shared budget](shared-dns-budget.md).

**The cause.** A gateway that is not certified is one source at each seat, and allows each of its callers as much as a seat allows one source.

**The fix.** The gateway sends each seat at most four fifths of the claims that [the seat says it allows](one-callers-limit-binds-the-gateway.md), and the caller that has [lately had least](../../internal/net/admit/usage.go) goes first. A claim that has waited 5 s gets 503, and has not been sent.

**What is left, by reading.** A seat of 691265f4 does not say what it allows, so if that is under 125 claims a second it still refuses all callers alike. Updates go on to other seats when one refuses, so by default it takes 52 addresses, at 500 valid updates a second each, to spend all 13 budgets.
Forged DNS queries can only send resolvers to cookies or TCP, and no server can tell them from real ones.

**The test.** `TestAFewCallersCannotSpendAGatewaysBudgetAtASeat`.
