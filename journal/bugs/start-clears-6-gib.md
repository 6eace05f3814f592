# A start could touch 6 GiB of memory

**Found by** the checker who wrote and ran [the wide check](../wide-check.md#what-it-found).

**How it showed.** In `arkcheck wide --seed 2703 --only leaks`, an operator that had merely been killed took 14.5 s to log its first line, and had touched 6,170 MiB. Under a limit on memory it would have been killed again.

**The cause.** To give the heap huge pages, every server allocated up to 6 GiB that it never meant to touch. But the runtime clears the whole of an allocation if any page of it has been used before, as happens once a collection has run.

**The fix.** That allocation is gone. Huge pages are asked for only for the memory that `reserve_mib` takes, which is touched in any case.

**The test** is `TestTuningAllocatesLittle`.

**The cost.** Where the system gives huge pages only on request, the rest of the heap now has small ones, a large tree of names included. What that costs has not been measured. Setting `/sys/kernel/mm/transparent_hugepage/enabled` to `always` brings them back.

**Tried against it.** A second reader read the package, and started 13 of the lab's operators on an empty registry. None touched more than 50 MiB. One was killed and started alone three times, and touched 17 MiB at most in its first 1.5 s. No large ledger was tried, nor `reserve_mib`.
