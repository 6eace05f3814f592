# EPP creates that waited for a quota could stop every other change.

**It is fixed.** It was found by a tester, a model.

**How it showed.** With 10,000 more of them than `--sessions`, even a lock or the withdrawal of a transfer code got 2400.

**The cause.** All writes shared one limit.

**The fix.** Claims and other writes each have that limit, in each shard. A restart resumes every stored write, whatever the limit. A waiting create still cannot be cancelled, since a lying seat may hold its envelope and enter it later.

**The test.** `TestWaitingCreatesLeaveRoomForOtherWrites`.
