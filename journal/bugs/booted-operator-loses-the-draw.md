# Four liars won a draw's names if one honest machine booted in its window and got no vouch

**It is fixed.** The draw waits instead, for as long as the liars keep that operator out.

**Found by** a model that read the documents. A tester, a model, then showed it on real processes: the liars won 60 and 58 of 60 names.

**The cause.** Beside four liars, an honest claim needs all nine honest operators. One that has booted or lost its disk gives no receipt until an epoch has ended, and no epoch ended in a window. So the window waited for 120 checkpoints in vain.

**The fix.** The fold already knows which seats a stuck claim misses. If one of those is rejoining, the window is [adjourned](../../docs/protocol.md#the-gate): the epoch ends, and the window begins again in the next with all that waits.
No message or stored format is new, and no window is adjourned unless a claim is stuck. With no updates in the load, in one run on real processes, the operator was back in 1.7 s, and the liars won 18 of 60 names with 29% of the entries.

**The costs.**

- The booted operator and the liars are five faults, so the epoch cannot end without a liar's `done`, or a vouch. The window can then only wait or go to the liars, and it waits. With updates in the load the lab's liars did not let the epoch end, and no race was decided until their attack was over. Before, they won that window and stopped all later ones. The operator asks for a vouch meanwhile, which cannot help if its disk is lost.
- The request must be in the log, and due, within the window's 120 checkpoints.
- Liars can feign it, within the same bounds as [an absence](liars-window.md) and at the pace of rejoins. A lost disk counts as a fault until the window has ended, even if its operator rejoins sooner, since the waiting bundles are not stored again.
- Release 691265f4 does not adjourn, and would work out other checkpoints. So operators of both [must not take part in the same draws](upgrade-in-a-draw-convicts.md).

**What was tried first** is [a patch](../../experiments/urging/urging.patch), in which any report could *urge* the end of the epoch. That took a new field, and happened at every rejoin in a window. So it [stopped a half-upgraded log](urge-stops-a-half-upgraded-log.md) and [let lost disks add up](wipes-in-a-window-stop-the-shard.md) with no liar about, and [the referee was weaker](referee-misses-a-short-window.md) for it.

**The tests.** `TestAWindowWaitsForAnOperatorThatMustRejoin` and those of adjourning_test.go in the simulator, with six mutations; `TestLiarsCannotCornerADrawWhileAnOperatorRejoins` in the lab; and the four rules of `spec/gate` whose names begin with "adjourning".
