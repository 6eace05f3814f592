# An operator that was deceived above a rescue does not return

**It is open.** It costs one operator, which the threat model counts among the four anyway, and gives no wrong answer.

**How it showed.** In the simulator, retired keys certified a change of roster that had been signed and dropped, and let an operator that had lost both its directories into an epoch under it. A rescue had the same version, and restarted the shard at a lower number than that epoch's.
When the operator hears of the rescue it [falls silent](bug-handover-to-a-rescue.md), as it must. But it keeps the forged ledger when it is shown a true checkpoint.

**The cause.** A ledger gives way to a lower number only under a later roster, and here the versions are equal.

**What a fix would need.** The ledger could give up a checkpoint that no longer verifies. That is not enough: the operator's own headers from the forged epoch verify under the rescue's roster, since a header names only a version. Anyone who shows it one makes it take its memory for lost again.
So headers would have to name their roster by its content, which is a change of every signature. Neither has been tried. Until then, [replace that operator's key](../docs/operating.md#replacing-an-operator).

**The test.** `TestAnOperatorThatWasDeceivedAboveARescueGivesUpItsLedger` in the simulator, which is expected to fail.
