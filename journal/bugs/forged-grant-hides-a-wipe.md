# A forged grant makes a wiped disk pass for an intact one

**It is open.** [The manual](../../docs/security.md) already counts such an operator as faulty until its key is replaced, but the operator does not know that, and the simulator's referee demands better.

**Found by** seed 1861 of `TestSeeds`, at efb60b53. Any change of the core gives the seeds other runs, so it may show again under another number. The scripted case fails at 344c211f too.

**How it shows.** An operator loses its disk and its changes of roster, and retired keys let it into a forged epoch. It later hears the truth, and is needed. If no peer still has a batch of its, it votes from its disk in the life that it has forgotten. No run has shown a lost write or a wrong answer from this.

**The cause.** The forged grant clears the only record that the disk was lost. The operator then looks like one that was deceived with its memory whole, and such a one must keep that memory, since the shard may need it.

**What has failed.** Giving up the memory on leaving any forged epoch of an outdated roster cures the seed. But `TestALaggardOutlivesAForgedStateWithTheLargestNumbers` then fails: an operator that has lost nothing must rejoin, and beside four silent liars it never can.

**What to try next.** Keep in the signer's standing the roster under which a lost memory was let back in, and count the memory as lost again if that roster proves outdated in a forged epoch. That changes the format of the log's frames.

**The test.** `TestAForgedGrantDoesNotMakeAWipedDiskPassForIntact` is expected to fail.
