# A stale lookup never asked an operator that had relays

**Found by** the checker who wrote and ran [the wide check](../wide-check.md#what-it-found).

**How it showed.** In `arkcheck wide`, all relays were on old disks and cut off, and the operators were well. A new client's `LookupStale` gave version 5 of a name whose version 53 had been saved 12 s before. It was marked as not fresh, but the call promises the newest that any reachable server has.

**The cause.** It asked every seat, and a seat that has relays is reached through one of them.

**The fix.** It asks each operator itself as well. A first fix did so only if no answer was recent, but an answer's age is its server's own word, so one liar could prevent that.

**The test.** `TestAStaleLookupAsksTheOperatorsBehindTheRelays`.

**The cost.** A client that makes stale lookups connects to all 13 operators, as it always did where there are no relays.

**Tried against it.** A second reader had every relay and one operator of four lie, and made the rest slow to dial. At 50, 200 and 400 ms the answer was right. At 700 ms [it was not](stale-cut-short.md).

**What is left.** Once five seats have said that their answers are recent, the other servers have only half a second more. None has more than 3 s after the first answer.
