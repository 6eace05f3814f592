# One stall made a healthy registry look dead

**Found by** the review of d98578b, as a lead.

**How it showed.** With all processes frozen for 3.5 s in every five, the script `outage` failed at a plain `ark status`: "shard 0 has 0 operators live".

**The cause.** Each operator was asked once, and given 3 s. A stall of the asker's own machine used those up.

**The fix.** If fewer than nine reply, those for whom time ran out are asked once more. `ark status` allows 10 s, where it allowed 5.

**The test.** `TestOneStallDoesNotMakeARegistryLookDead`.

**The cost.** When five operators are silent, and not merely down, the status takes 6 s where it took 3.

**An independent attack.** By reading, it tried liars who reply at once, to make up the nine. Each of the others has its full 3 s all the same, and is not asked again.

**What is left.** The script has one line that must succeed within `--timeout 2s`, and a stall of 2 s would fail it.
