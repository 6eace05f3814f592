# A few watchers could end the connections of all of a porter's clients

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Sixteen addresses watched the next version of one name 65,000 times in all, and its owner then saved 4 kB there. Among 13 operators' own processes, the porter was killed in two runs of three, and a bystander lost its connection. With a small record it was not. No write was lost.

**The cause.** The operator begins no request while 16 MB wait on the uplink to its porter. But a watch is answered long after it has begun. Those outcomes came to more than the 256 MB that the uplink may queue, and were made faster than the porter took them.

**The fix.** A watcher whose outcome finds more than 64 MB waiting loses its own connection.

**The cost.** An honest mirror whose outcome comes at that moment must call again.

**What is left.** The uplink for writes has no such rule. Many copies of one write that wait for a large outcome might fill it in the same way. That has not been tried.

**The test.** `TestWatchesThatFallDueTogetherEndNobodyElsesConnection` in internal/server/porter.
