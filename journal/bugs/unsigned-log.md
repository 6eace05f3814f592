# A disk from before a key's first start voted again, with nobody's word

**It is fixed.** It was what remained of [five-snapshots](five-snapshots.md).

**How it showed.** By reading, and then in the simulator. An operator whose log had signed nothing trusted it once all twelve peers had answered, if the registry was still in its first epoch or a rescue's. That was meant for a machine that boots between `init` and its first start.
But a restored image of that machine has the same log. If only liars have heard the key's votes, no honest answer shows them, so the operator voted again in the same epoch. Beside four liars that is a fifth key, and nobody had vouched for it. Since restarts end no epoch, the first epoch can last for months.

**What was weighed.** Counting the answers only while no peer is live would not help, since a peer that has just been restarted is not live either. It would also let a first start fail by the order of the pulses.

**The fix.** The rule is gone. A machine that has booted since its `init` is let in by nine others, or its administrator vouches for it.

**What remains.** `init` and `ark rescue apply` are a person's word. Whoever repeats either on a machine that has lost its disk, its keep and its memory has vouched falsely, unless the operator sees a checkpoint of its key's first epoch before it has eight peers at the start.

**The test.** `TestAttackByRestoringADiskThatHasSignedNothing`.
