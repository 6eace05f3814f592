# An EPP update waited for the feed once for each server that it removed

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Removing 13 servers that lay in the domain took 16 s, and got 2400 with `--timeout 10s`.

**The cause.** Since [a delete no longer wakes the follower](epp-delete-misses-a-new-update.md), each host waited a second for a pass of its own.

**The fix.** One pass serves the whole command.

**The cost.** None.

**The test.** `TestAnUpdateWaitsForTheFeedOnceHoweverManyServersItRemoves`.
