# One network could spend the DNS budget that all strangers share

**How it showed.** A reader who attacked [the fix for compressed-answers](compressed-answers.md) spent a second of that budget, which is 5,000 queries, with 100 forged ones. With an answer of 280 KiB, the 20 queries a second that any one network is allowed were enough,
and nothing had to be forged. Every other resolver without cookies was then sent to TCP.

**The cause.** A source that had not shown its address could have an answer of any size made, at the expense of all such sources.

**The fix.** If its answer needs more than 4 KiB of owners' records before compression, it is told to come back with a cookie or over TCP, before any of those is copied or signed.

**The test.** `TestOneNetworkCannotSpendTheBudgetThatAllShare`.

**The cost.** An answer of more than 4 KiB that would have been compressed into one packet takes a resolver without cookies a second try.

**Tried against it.** Only by its author, by reading. The dearest query that is left has 1 KiB parsed and 8 lookups, and counts as about 50, so one network can spend a fifth of the budget.
The same reader found nothing against [the copy of a reply](oversized-buffers.md), which held at most 380 bytes more than its length, or against the single pass over the records, which agreed with the old loop on 300,000 names with escapes.

**What is left.** Whoever can forge addresses can still spend the budget with about 100 such queries a second, if it has more names with 1 KiB of data than the gateway remembers. Real resolvers then need a cookie or TCP, as under any forged flood.
