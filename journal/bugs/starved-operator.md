# One operator that was short of processor stopped all claims

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** With four operators down, one that ran a tenth of the time, and 2,000 claims a second, no claim was saved for 75 s.

**The cause.** Receipts stopped only when 100,000 items were due, which is minutes of work for a slow operator. It spent what it had on receipts, and its fold, which every certificate needed, stood still.

**The fix.** [Claims are taken on only as fast as they are certified](slow-link.md), by the seats and by each operator's receipts. So a slow operator finishes old work before it gets new.

**The tests.** `TestRushBesideAStarvedOperatorAndFlatterers` and `…AndLiarsWhoFillTheirLanes` in the simulator, with mutations. On real processes it is the plan `starved` of `arkcheck wide`, in which the longest wait for a claim fell from 60 s to 5.9 s, in one run of each.

**The cost.** That of `slow-link`.

**What is left.** What was taken on before the operator slowed down must be finished first. At the full landrush that took about 13 s in the simulator, in which claims were saved in bursts. Honest leaders still fall now and then.
