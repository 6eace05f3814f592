# A waiting EPP create whose name was taken stopped all messages about changes.

**It is fixed.** It was found by a tester, a model.

**How it showed.** A rival claimed the name of a create that waited for an allowance. A megabyte of writes later, `poll` told of nothing, not even a transfer.

**The cause.** The follower of the feed waited for that name's turn before it moved its cursor.

**The fix.** The follower only marks domains as unread, in the store. Another task reads them, and leaves those that have a write for later.

**The test.** `TestAWaitingCreateWhoseNameIsTakenDoesNotStopPoll`.
