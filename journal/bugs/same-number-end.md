# A second end with the number of the true one got four honest operators convicted

**Found by** a tester of the fix for [misled-laggards](misled-laggards.md), on real processes.

**How it showed.** A retired key and the liars ended the old roster for four laggards, on another ledger but at the number of the true end. When the partition healed, the four joined the true epoch, and drew its blocks against their forged names.
They then fetched the true ledger, drew the same blocks again, and signed other winners. The evidence convicted them, they gave up their memory, and the shard halted. No answer was wrong.

**The cause.** An epoch is known by its roster and its number. The first fix had an operator wait for eight peers with that number, which true peers have too.

**The fix.** A pulse names the digest of the checkpoint at which its epoch began, and only peers with the operator's own count. So no operator speaks on the ledger of a second end, unless [the newcomer is led there too](two-ends.md).

**The test.** `TestAttackByASecondEndWithTheNumberOfTheTrueOne` in the simulator, with a mutation.

**The cost.** 32 bytes in each pulse, for an epoch's first two checkpoints.
