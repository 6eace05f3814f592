# Four liars win a draw's names if one honest machine boots in its window and gets no vouch

**It is open.** Two cures were built, and undone.

**Found by** a model that read the documents. A tester, a model, then showed it on real processes: the liars won 60 and 58 of 60 names.

**The cause.** Beside four liars, an honest claim needs all nine honest operators. One that has booted or lost its disk gives no receipt until an epoch has ended, and no epoch ends in a window. So the window waits for 120 checkpoints in vain.

**The first cure** is [a patch](../../experiments/urging/urging.patch). A report could *urge* the rejoins. The epoch then ended even in a window, which went on in the next epoch with all that waited. Operators kept those bundles, the roster did not change there, and the window was set back by four checkpoints.
With no updates in the load, in one run on real processes, the operator was back in 1.8 s, and the liars won 19 of 60 names with 29% of the entries.

**What failed.** With updates in the load the epoch could not end, and the liars still won all 60. Liars can also just keep their `done` back. A window that stood still meanwhile [stopped the draws](rejoin-beside-liars-stops-the-draws.md).
Testers also found that the cure [stopped a half-upgraded log](urge-stops-a-half-upgraded-log.md), that [lost disks added up](wipes-in-a-window-stop-the-shard.md), and that [the referee was weaker](referee-misses-a-short-window.md). The patch has cures for the last two, and for part of the first.

**[A second cure](../../experiments/progress/booted-operator-loses-the-draw.patch)** *adjourned* the window only for a rejoining seat that a stuck claim misses. The epoch ended, and the window began again in the next with all that waited. It needs no new message or format, and comes with its model, scenarios and mutations.
With no updates in the load, in one run on real processes, the operator was back in 1.7 s, and the liars won 18 of 60 names with 29% of the entries. With updates they did not let the epoch end, and no race was decided. The booted operator and the liars are five faults, so a window can then only wait or go to them.
It was undone because release 691265f4 [folds such a window differently](upgrade-in-a-draw-convicts.md).

**What to try next.** That patch, switched on by a new rule of the roster, which the older release cannot read. The commands that found a registry or set an opening would write the rule by default, and all four verifiers need the field.

**The test.** `TestAWindowWaitsForAnOperatorThatMustRejoin` in the simulator is expected to fail.
