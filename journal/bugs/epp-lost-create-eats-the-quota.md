# An EPP create of a taken name never ended, and used up the sponsor's quota.

**It is fixed.** It was found by a tester, a model.

**How it showed.** With an empty quota it got 1001, and was billed again whenever the quota gained a claim.

**The cause.** Package `owner` paid to learn that the stored claim had lost, and then signed another, which found the quota empty.

**The fix.** A stored claim is settled by a private lookup, and no request signs one version twice. The create gets 2302, and is not billed.

**The test.** `TestACreateThatHasLostNeedsNoAllowanceToEnd`.
