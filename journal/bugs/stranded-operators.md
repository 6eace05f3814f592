# A lying leader could stop the log for 9.6 s by stranding two operators

**It is fixed**, and was in no release. It cost only time.

**Found by** a tester, a model, that read [the rules by which leaders fall](../the-leaders-own-part.md).

**The cause.** Slow votes are no ground for a complaint, on the premise that an operator which has a block can bring every peer to prepare it. That failed in four ways. In each, seven operators were content and two complained in vain.

| The two were given | Why nothing mended it | Now |
|---|---|---|
| the opening without its leaves | They held the block, and so did not ask for it | An operator asks until it has prepared the block |
| a prepare of another life, or a signed opening that cannot be prepared | It kept the true block out, and was no evidence | A signed block replaces whatever is not prepared, and two signed blocks are shown to all |
| one block late, and no more | They had noted only each peer's oldest prepare, and a quiet registry brings no new one | The highest is noted too |
| nothing, when they had had their share of help | The undecided blocks were passed on only for a new request | Each peer has a cursor |

The first two were shown in the simulator, where no claim was answered. The others were found by reading, and have unit tests. [The model](../../spec/views/shown.go) stalls without any of the rules for the first two.

**Two more finds.**

- *Any liar could depose an honest leader*, by passing its blocks on sooner than they came from the leader. A block that a peer brought first counted as tardy. It now counts only if the leader's own copy is late.
- *A leader could stay with blocks that were 450 ms late.* A mob's envelopes were spoilt for two operators, so that the ninth good receipt was a liar's. That came late, and passed for a queue. The lag now goes by the ninth receipt of any kind.

**The tests** are in `leader_change_attacks_test.go` of the simulator, and `detours_test.go` of package `order`.
