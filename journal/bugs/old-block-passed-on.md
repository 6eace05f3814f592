# A lying leader could make honest operators hang up on each other

**It is fixed.** It cost time, and gave no wrong answer. No release had it.

**Found by** the simulator's hostile seed 7200850 at 506695bf: "operator 3 takes operator 10 for a liar". It was not tried on real processes, where an operator closes a connection on which a message fails to verify.

**The cause.** An operator notes the leader's prepare for each height, and took any block with that digest to be signed. The leader of view 5 signed a prepare that named a block of view 4.
When a peer prepared another block at that height, the operator showed it the old block with the new prepare. The peer checks the prepare against the block's own view, so the pair did not verify.

A second fault of the same kind was found by reading. A prepare could name a block of this view but of another height, and that block then counted as a rival. If the true block's prepare was of another life of the leader's,
the operator would not prepare it, and no peer saw a conflict in the two blocks that it showed.

**The fix.** A block counts as signed only if it is of the present view, and as a rival only if it is of the same height. See [rivals.go](../../internal/core/order/rivals.go).

**The tests.** `TestABlockOfAnEarlierViewIsNotPassedOnWithTheNewLeadersPrepare` and `TestAPrepareThatNamesABlockOfAnotherHeightGivesWay` fail without it.
