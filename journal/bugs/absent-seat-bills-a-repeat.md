# A seat that was away at a claim's verdict billed it although another seat had

**It is fixed.** A model that read the code found it.

**How it showed.** Two sponsoring seats enter one claim. The second stops before the verdict, and catches up by a checkpoint. Both bill the claim. A tester, a model, saw 200 claims of a draw billed twice so.

**The causes.** Peers told such a seat which of its bundles were paid for, but not what was in them. And since [bills rest on verdicts](rescue-bills-a-carried-claim-twice.md), it no longer noted what it had seen when it paid.

**The fix.** It notes that again. Peers store the repeats of each payment, and the seat believes five that agree on those.

**The cost.** `Payments` and `quotas` gain a list. If no five agree, the bill waits until the tab would lapse, and is then for the whole bundle.

**What is left.** [Two rarer ways](absent-seat-bills-again.md) to bill a repeat.

A tester, a model, showed it on real processes as `absent-seat-bills-a-drawn-claim-again`.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs, and a repeat cannot count. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator hands each claim to two seats again and again, kills one of them, and demands an exact bill.
