# One retired key could get operators convicted that had only been cut off

**Found by** [the sixth attack on safety](../attacks-on-the-fixes.md#the-sixth-on-safety), in the simulator.

**How it showed.** Four honest operators had been cut off since before a key was replaced. With that key, the liars ended the old epoch a second time for them, at a number a little ahead of the true shard's. The four spoke in an epoch of that number, under the true new roster.
They then heard the truth, gave up their memory, and rejoined in a true epoch that had the same number. So they signed its batches twice, and the evidence verified. By reasoning, their two sets of words could also have made two certificates for a slot.

**The cause.** An operator that gave up its memory relied on a grant to put it in an epoch where it had never spoken. That holds only if it has never been ahead of the true shard.

**The fix.** It [no longer speaks in such an epoch, nor gives up its memory](misled-laggards.md). The first fix had it note the forgotten epoch in every frame, and stay out of a true one with that number. That note is gone.

**The test.** `TestAttackByFramingLaggardsWithOneRetiredKey` in the simulator.

**Tried against the first fix.** A tester rolled four real operators back 31 times, among crashes, rescues and changes of rules. They gave up their memory 108 times, and none was kept out.

**The cost.** That of [misled-laggards](misled-laggards.md).
