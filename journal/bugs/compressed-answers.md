# Long names made a DNS answer costly, and compression made it cheap

**Found by** [the second attacker outside the core](../attacks-on-the-fixes.md#outside-the-core-again).

**How it showed.** In one process, in an attack on [the cure before](uncharged-answers.md). A chain of eight wildcard CNAMEs with names of 115 labels, beside 90 other records, took up to 405 µs for each query's worth that it was charged.
An RRset of 99 records with such names took up to 253 µs. At a network's 5,000 queries a second, the worse of those is two cores.

**The cause.** The charge was for the compressed answer, and the work is on the whole names. Each step of the chain also compared every label of its name with every record.

**The fix.** An answer is charged by its size before compression, and the closest name that exists is found in one pass.

**The test.** `TestAnAnswerIsPaidForAsIfItWereNotCompressed`. No test shows the single pass, since only the time differs.

**The cost.** An answer of a few hundred bytes costs one query, as before. A longer one costs more: a chain of eight short CNAMEs with their signatures now counts as two.

**Tried against it.** First by its author. Of ten kinds of data, with signatures and without, the worst now takes 61 µs for each query's worth. The single pass agreed with the old loop on 200,000 random names.
A second reader spent [the budget that strangers share](shared-dns-budget.md) with a few such queries.

**What is left.** A network can keep about a third of a core busy.
