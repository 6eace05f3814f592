# A few watchers could end the connections of all of a porter's clients

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Sixteen addresses watched the next version of one name 65,000 times in all, and its owner then saved 4 kB there. Among 13 operators' own processes, the porter was killed in two runs of three, and a bystander lost its connection. With a small record it was not. No write was lost.

**The cause.** The operator begins no request while 16 MB wait on the uplink to its porter. But a watch is answered long after it has begun. Those outcomes came to more than the 256 MB that the uplink may queue, and were made faster than the porter took them.

**The fix.** At first, a watcher whose outcome found more than 64 MB waiting lost its own connection. [Every answer now waits for room](../answers-that-wait.md).

**The test.** `TestWatchesThatFallDueTogetherEndNobodyElsesConnection` in internal/server/porter.
