# Claims that were drawn while their seat was away went unbilled after a rescue

**It is fixed.** A model that read the documents found it.

**How it showed.** By reading. Other seats answer the client, which then never brings those claims again.

**The cause.** A rescue [dropped every tab](rescue-bills-a-witnessed-draw-twice.md) that was not yet billed, since peers also remembered payments for claims that it had dropped.

**The fix.** Each operator stores which payments still wait for their verdicts, and a rescue makes it forget just those. A seat keeps its tabs through a rescue, and bills those that five peers still name.

**The cost.** A short list in `quotas`. It takes five peers whose keeps have survived.

**The test.** `TestClaimsThatWereDrawnWhileTheirSeatWasAwayAreBilledAfterARescue` and `TestAWindowThatEndedWhileItsSeatWasAwayIsBilledAfterARescue`, in internal/server/operator.
