# A liar can have every operator send it every block

**It is open.** It costs the operators' links, and no answer is wrong.

**Found by** a model that read the documents.

**The cause.** An operator passes the leader's blocks to any peer that asks, since a lying leader may be keeping them from that peer. Nothing rations that.

**What was tried.** With [blocks passed on only while five peers ask](../../experiments/progress/unrationed-liars.patch), the test passes. But a leader that gives a few operators false blocks then stayed, claims took 1.4 s, and `TestAttackByFalseBlocksAndLateVotes` failed. To charge those blocks to `HelpBytes` would also slow an honest operator that a leader shuns, and every quorum may need that one.

**What to try next.** Send such a peer only the block's digest and the numbers of its reports, which it nearly always holds already.

**The rest of that find** has no test. Liars can spend a second of their lanes at once, and can [depose leaders beside a full link](../admission.md#what-liars-can-still-do). Misdealt envelopes no longer hold up a draw, as `TestMisdealtEnvelopesDoNotHoldUpADraw` shows.

**The test.** `TestALiarCannotHaveEveryOperatorSendItEveryBlock` in the simulator is expected to fail. The liar gets ten copies of each block, where five would be sure to include an honest one.
