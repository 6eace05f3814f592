# An EPP update waited for the feed once for each server that it removed

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** Removing 13 servers that lay in the domain took 16 s, and got 2400 with `--timeout 10s`.

**The cause.** Since [a delete no longer wakes the follower](epp-delete-misses-a-new-update.md), each host waited a second for a pass of its own.

**The fix.** One pass serves the whole command.

**The cost.** None.

**Since then** the wait is for a new checkpoint, and still once for a command. No test guards that. The old one passes, but also with a wait for each server, since each wait now gives the command its time afresh.
