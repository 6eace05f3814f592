# A liar can have every operator send it every block

**It is open.** It costs the operators' links, and no answer is wrong.

**Found by** a model that read the documents.

**The cause.** An operator passes the leader's blocks to any peer that asks, since a lying leader may be keeping them from that peer. Nothing rations that.

**What was tried.** With [blocks passed on only while five peers ask](../../experiments/progress/unrationed-liars.patch), the test passes. But a leader that gives a few operators false blocks then stayed, claims took 1.4 s, and `TestAttackByFalseBlocksAndLateVotes` failed. To charge those blocks to `HelpBytes` would also slow an honest operator that a leader shuns, and every quorum may need that one.

**What it costs.** In 20 s of one run of `siege.json` at full size, one honest seat sent an honest peer about 1.7 MB/s, and each liar 4.7 to 6.8. The blocks that it passed on were only 0.4 to 0.6 of that. Bundles were 2.0 to 3.0 against 1.2, since liars may ask for whole envelopes, shares 0.7 to 1.0 against 0.3, blocks on request up to 1.2, and snapshots up to 1.3. No liar used half of its help, so a ration that cut this much would be far below what an honest laggard needs.

**What to try next.** Send such a peer only the block's digest and the numbers of its reports, which it nearly always holds already.

**The rest of that find** has no test. Liars can spend a second of their lanes at once, and can [depose leaders beside a full link](../admission.md#what-liars-can-still-do). Misdealt envelopes no longer hold up a draw, as `TestMisdealtEnvelopesDoNotHoldUpADraw` shows.

**The test.** `TestALiarCannotHaveEveryOperatorSendItEveryBlock` in the simulator is expected to fail. The liar gets ten copies of each block, where five would be sure to include an honest one.
