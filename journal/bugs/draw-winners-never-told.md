# A client with many large claims in one draw was told of few

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** One client made 51,000 claims of 4 kB for one draw. About 49,000 won, and it was told of 1 to 3% of them.

**The cause.** All 220 MB of outcomes were sent at once, so the connection's queue overflowed and was thrown away. Each outcome had been charged to the address as four more claims, so its retries were refused for over a minute. By then the operators had forgotten the envelopes.

**The fix.** [An answer waits until its connection has room](../answers-that-wait.md), and a porter or relay tells the operator which of its clients have none. A claimant is charged only for more bytes than it has sent.

**The cost.** Beyond 256 MiB of waiting outcomes, a winner may get a proof from the ledger in place of the draw's certificate. A relay of an older release sends no Stall, so its slow client is still dropped, though alone.

**The tests.** `TestAClientThatIsOwedMuchIsToldAll` in internal/server/porter, and `TestAClaimantIsChargedOnlyForMoreBytesThanItHasSent` in internal/server/front.
