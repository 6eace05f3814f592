# Upgrading a seat from 691265f4 while claims are under way can bill them twice, or take some out of an idle sponsor's quota

A tester, a model, found it.

**How it shows.** A seat was upgraded during a job of 500 claims. In 1 of 3 runs, 499 were billed, and a sponsor that had sent nothing lost one of its 5,000.

The bill can also be too high (`upgrade-in-a-draw-bills-twice`). A tester, a model, upgraded seats inside a draw's window, and resumed a job of 300 claims, which were billed as 600. That release bills before the window ends, and leaves no note of it. It doubles such a bill without an upgrade too.

**The cause.** That release stores nothing about the claims under way. The new one finds the allowance lower than the quotas, and cannot tell who has spent it. It takes the difference from the public, and then from all in proportion.

**What was tried.** [A patch](../../experiments/recovery/charge-the-busy.patch) takes it first from the quotas that are in use. With ten claims under way, the idle sponsor then loses none if only the other had claimed before. But it still loses 5 if neither had, and all 10 if only it had.

**The cure.** Quotas are now [independent buckets](../certified-bills.md), so a shortfall of unknown origin is charged to nobody. A claim that is resumed in a draw loses to its own first entry, and so is not billed again. What 691265f4 has billed twice by itself cannot be found afterwards.

**The test** is `TestPaymentsThatARestartHasMissedTakeNothingFromAnIdleQuota`, in internal/core/desk.
