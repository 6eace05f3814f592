# One stranger's forgeries shut a gateway out of every seat

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** Claims and updates through a gateway failed as overloaded, while one caller posted forged updates and hung up at once.

**The cause.** A seat fines the address that an invalid write comes from, and the gateway passed writes on unchecked.

**The fix.** The gateway sends an update only after it has verified it against the version before. It answers one whose version is taken by itself. It cannot read a claim, so [a claim that has a connection to itself is not fined](forged-claims.md).

**Tests.** `TestOneStrangersForgeriesDoNotShutAGatewayOut`, `TestAGatewayPassesOnNoUpdateForWhichASeatCouldFineIt` and `TestAnUpdateIsSavedWhileNoLookupIsFresh`.

**The cost.** An update by HTTP takes a lookup first, unless it names the mirror's own seat. If no lookup is fresh within 2.5 s, a stale one will do.

**Tried against it.** The first cure left three ways to have the gateway fined by a seat's relay: a forged claim, an open claim of a released name, and a forgery of a version that was taken, at a seat that was behind. It also failed every update while lookups failed.

**A second reader** looked for an update that the gateway verifies and a seat refuses for good, by reading. The only one is a change of roster that nine offline keys have signed although it is a slip, and `ark` does not sign those.

**What is left.** A gateway is one source at each seat, so a mob of callers with valid writes can still use up its budgets.
