# A mob that asked for pages kept an operator from coming back

**Found by** the review of d98578b, in its part on storage and rescues.

**How it showed.** Beside 250 addresses that kept within all their budgets, a restarted operator had none of its 69 missing pages after a minute.

**The cause.** Peers waited for pages in the same round of turns as strangers, and a request that had waited 2 s was refused.

**The fix.** Operators, certified mirrors and trusted networks have queues of their own. Strangers give up a part of their budget for what those are served.

**The test.** `TestAMobThatAsksForPagesDoesNotKeepAnOperatorFromCatchingUp`.

**The cost.** Two more goroutines, and the pages served can for a while come to nearly twice `catch_up_bytes`.

**Tried against it**, by reading. A liar cannot be a mob in the new queues: its operator is one source however many connections it makes, and all its certified mirrors are one more. Repairs of damaged pages use the same queues.

**An independent attempt to break it** found a new bug. At a seat with relays, strangers have an eighth of the budget, and still paid for half of each byte that a peer drew. One liar or one long catch-up so ran up a debt without bound, and no uncertified mirror got a page until that was paid.
Strangers now give up half of their own budget while peers use all of theirs: `TestAPeerThatDrawsPagesLeavesStrangersAPartOfASmallBudget`.

**What is left.** A mirror that no operator has certified or trusts is a stranger, and a mob can still slow its catch-up from the operators.
