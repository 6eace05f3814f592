# A DNS answer that was too large to send cost its asker nothing

**Found by** [the first attacker outside the core](../attacks-on-the-fixes.md#outside-the-core).

**How it showed.** By reading, and then in one process. 3,624 bytes of data can stand for one RRset of 280 KiB. A query for it took 5.7 ms to copy, sign and encode. The answer then fitted in no message, and the short reply in its place was charged as one plain query.
At a network's 5,000 queries a second that is 28 cores. It also worked over UDP from forged addresses, once one query over TCP had got the data parsed.

**The cause.** The charge was for the bytes that were sent, and not for those that were made. It also came only afterwards, by when a burst of 5,000 could have been let in.

**The fix.** Each KiB of the answer is charged, whether or not it fits. A query whose source has meanwhile run up a debt of a whole burst is turned away before its answer is made.

**The test.** `TestAnAnswerThatDoesNotFitIsPaidFor`, which fails without either half of the fix.

**The cost.** A truncated answer is paid for twice, over UDP and again over TCP.

**Tried against it.** First by its author, with eight other costly kinds of data: long chains, many delegations, glue, and names of 115 labels. The worst took 131 µs for each query's worth that it was charged, so a network can still keep two thirds of a core busy.

A second reader got three times that with long chains of long names: see [compressed-answers](compressed-answers.md).

Such queries also spent the budget that all sources without cookies share: see [shared-dns-budget](shared-dns-budget.md).
