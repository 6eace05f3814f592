# A few callers of a gateway can have everybody else's requests refused

**It is open.**

**Found by** a model that read the documents.

**How it shows.** Eight callers post claims to an HTTP gateway, each within its own budget. In one simulated run with the rates scaled down, 9 of 10 other callers were refused their only claim.
By reading, the same holds for updates and histories, and [forged queries can spend a DNS gateway's shared budget](shared-dns-budget.md).

**The cause.** A gateway that is not certified is one source at each seat, and allows each of its callers as much as a seat allows one source.

**What might fix it.** The gateway could keep within the seats' rate itself, and share that fairly among its callers. It has not been tried.

**The test.** `TestAFewCallersCannotSpendAGatewaysBudgetAtASeat`, for claims alone.
