# A rescue counted a newcomer as halted while the old roster went on saving writes

**Found by** [the fourteenth attack](../attacks-on-the-fixes.md#the-fourteenth), in the simulator, from a lead of a tester of the operator's tools.

**How it showed.** One of two shards certified a replacement. In the other, the outgoing operator and four more were cut off with the liars. The remaining four, the liars and the newcomer halted, and made a plan.
Thirty seconds later the first roster saved a claim, which a reader that had not heard of the change took for fresh. The plan neither carried it over nor listed it. No key had leaked.

**The cause.** The plan demanded nine surveys of the newest roster. Only eight of them were of the roster that the shard was still under.

**The fix.** Nine must have halted of every roster from the kept checkpoint's on. A key counts only by its own survey, unless its party has lost it, and gets another by the rescue.

**The tests.** `TestANewcomerDoesNotHaltForTheOperatorBeforeIt` and `TestOnlyAPartyThatHasLostItsKeyHaltsForItWithAnother` in internal/server/rescue.

**The cost.** If the disks are lost just as a dead operator is replaced, and only nine parties answer, the plan is refused. `--despite-outgoing-operator` lets it go on, on the parties' word that the old server has stopped.

**Tried against it.** [The fifteenth attack](../attacks-on-the-fixes.md#the-fifteenth) got round the first cure in two ways, on real processes. A stranger to whom the rescue gave a seat counted for that seat's old key, and so did a party's own new key. Neither does now.

**What is left.** By reading, the ninth survey of an earlier roster may be that of a party which does not sign, so that no halt code vouches for it. One from a halt that was called off would count. [Its author is then one of the four faults](rescue-counts-a-stale-survey.md).
