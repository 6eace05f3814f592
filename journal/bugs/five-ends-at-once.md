# Four liars could end five busy epochs at once in a day

**Found by** a model that compared that fix with the promises.

**The cause.** Operators second each seat's first request of a day. So four liars get four ends with no wait, and the first of them gets the second free one too. The promise allows three in one span of `rejoin_checkpoints`: the two free ones, and that span's own.

**Why both cannot hold.** Let seats A, B, C and D each fall silent and ask to rejoin, for the first time that day, each just after the last has been let in. All of that fits into one span. In one world they have really booted, and none may be made to wait. In another they are the four liars, and send the very same messages at the same times. The other nine see no difference, so they either end four epochs for liars, or keep an honest D waiting. That holds for any rule of the fold or of seconding.

**[Two cures](../../experiments/progress/five-ends-at-once.patch) were built**, and run in the simulator.

| Rule | Ends at once | Readers wait for an operator that then boots |
|---|--:|---|
| Each seat's first request is seconded, as now | 5 | under 5 s |
| One request a day is seconded | 3 | 9.8 s, and up to a whole span, so [lookups are refused again](unread-after-a-restart.md) |
| The same, and an operator that is vouched for answers readers before it has rejoined | 3 | under 5 s. But after false vouches an old disk answered, and `TestAttackByRollingBackOneDiskAfterAnother` got two certificates for one version |

An end delays the writes that are under way by 0.7 to 3 s, and drops none. So two more in a day are the least harm of the three.

**The fix.** A rejoin now ends only one seat's [life](../lives.md), and no epoch.

**The test.** `TestABootedOperatorAnswersSoonWhileLiarsRejoin` in the simulator allows no end at all, and five seconds for a boot.
