# Liars could dole out the whole ledger to an operator that was catching up

**Found by** [a reader who attacked catching up](../attacks-on-the-fixes.md#on-catching-up), and also by [a later attacker of progress](../attacks-on-the-fixes.md#another-on-progress).

**How it showed.** With real servers on the simulated clock, a wiped operator was offered a checkpoint whose pages only a liar served, one range every 7 s. After a minute it had 28 of 43 pages, although its honest peers had long had a later checkpoint.
At that rate a ledger of 1 GB takes two hours, and if the liars stop voting, so does the registry.

**The cause.** Liars can [complete a certificate for themselves alone](snapshot-bait.md). A peer serves no page towards a checkpoint that it has not reached, however old the page is. The operator gave such a checkpoint up only if no page at all came for 10 s.

**The fix.** It also gives up if, in those 10 s, no more peers have served pages than can lie. It keeps what it has, and asks for another checkpoint.

**The test.** `TestALiarThatTricklesPagesDoesNotKeepAnOperatorFromCatchingUp`.

**The cost.** While fewer than five peers have the pages, as after an import or a rescue, a long download starts again every 10 s, and pauses for up to 3 s if there is no newer checkpoint.

**Tried against it**, by reading. A mirror turns to the fifth newest checkpoint after 3 s, whether pages come or not. An audit begins with that one. A snapshot is one message, and is asked of another peer every 300 ms, so it cannot be trickled.

A second reader doubled the time of a bait: see [earlier-servers-counted](earlier-servers-counted.md).

**What is left.** A checkpoint that liars hold back still costs an operator 10 s, though [they can no longer chain those](one-bait-after-another.md).
