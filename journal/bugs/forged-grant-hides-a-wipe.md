# A forged grant made a wiped disk pass for an intact one

**Found by** seed 1861 of `TestSeeds`, once a change of the core had given the seeds other runs. The scripted case fails at 344c211f too.

**How it showed.** An operator lost its disk and its changes of roster, and retired keys let it into a forged epoch. It later heard the truth, and was needed. No peer still had a batch of its, so it voted from its disk in the life that it had forgotten. No run showed a lost write or a wrong answer from this.

**The cause.** The forged grant cleared the only record that the disk had been lost.

**The fix.** The log's frames record for good that a lost memory has been let back in. Such an operator counts its memory as lost again when it leaves a forged epoch of an outdated roster. The mark takes an unused number of the frame, so older releases still read it.

**What failed first.** Every operator gave up its memory on leaving such an epoch. One that had lost nothing then had to rejoin, and beside four silent liars it never could.

**The cost.** An operator that has once lost its disk, and is deceived by retired keys even years later, must rejoin.

**What is left.** By reading, the rule misses a forged epoch whose numbers no true checkpoint disproves. [The manual](../../docs/security.md) counts an operator that has been led into any forged history as faulty until its key is replaced.

**Going back** to 344c211f erases the mark.

**The test.** `TestAForgedGrantDoesNotMakeAWipedDiskPassForIntact` in the simulator, with a mutation.
