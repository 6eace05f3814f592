# A rescue during a draw billed claims twice if they were under way when their seat died

**It is fixed.** A tester, a model, found it.

**The cause.** [Peers remembered the payments](bill-loses-use.md) that [the rescue had given back](rescue-in-a-draw-bills-twice.md).

**The fix.** A rescue drops every tab that is not yet billed. So a claim that was under way, and that the rescue keeps, may go unbilled.

**The test.** `TestADrawsClaimsThatWereUnderWayAtARescueAreBilledOnce`, in internal/server/operator.
