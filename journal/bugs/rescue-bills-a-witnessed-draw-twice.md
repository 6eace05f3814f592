# A rescue during a draw billed claims twice if they were under way when their seat died

**It is fixed.** A tester, a model, found it.

**The cause.** [Peers remembered the payments](bill-loses-use.md) that [the rescue had given back](rescue-in-a-draw-bills-twice.md).

**The fix.** At first a rescue dropped every tab that was not yet billed. That [left claims unbilled](rescue-leaves-claims-unbilled.md), so peers now forget those payments instead.

**The test.** `TestADrawsClaimsThatWereUnderWayAtARescueAreBilledOnce`, in internal/server/operator.
