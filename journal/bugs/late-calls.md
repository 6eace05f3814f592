# In a process that was short of processors, calls ended seconds after their deadline

**It is fixed**, for calls that block. Calls that were late again on too few cores [were in time on eight](wide-check-failing-plans.md).

**Found by** [the check of the promises](../wide-check.md), in three runs. It broke P38, by one call of 25,845 in the last of them.

**How it showed.** As a backlog drained, a few calls of the Go client ended over 3 s late. We could repeat that by running the episode `rescue`, with all its processes, on two cores.

**The cause.** A traced build showed that the deadline was noticed within 0.15 s, and that the call then took up to 3.3 s more. To give a call up takes its shard's lock, and even the shortest hold of that lasted over a second, because its holder was not being run.
A lookup's own five seconds were kept under the same lock.

**The fix.** A caller waits at most half a second for that. A lookup is then refused, and a write's outcome is unknown, which is true whatever has become of it.

**The test.** `TestACallEndsThoughTheClientsLocksAreHeld` in client.

**What is left.** No program keeps time while it is not run. On those two cores, 36 and 0 of some 1,800 calls were late in two runs before the fix, and 5, 0 and 0 in three runs after it. So those runs alone do not show that it helps.
The calls with a callback, such as `LookupAsync`, are still ended under the lock.

**The cost.** One more goroutine for each call that blocks. A write that is overdue in this way is called unknown, even if it never left.

## It came back for claims

The plans `liars` and `rescues` broke P38 again on crowded cores, as a backlog drained. There were two causes.

**A lock.** A claim watches for the proof of its loss. It began and ended that watch on the caller's goroutine, under the shard's lock, and the old test's claim was of a kind that has no watch. The watches have a lock of their own now. `TestEveryWriteEndsThoughTheClientsLocksAreHeld` fails without it.

**The machine.** `rescues` still broke P38 after that fix, so the runs do not show what it gains. The check now makes empty calls beside its clients, which only wait for a deadline and then for half a second.
In a run of `rosters`, 78 calls were over 3 s late, by up to 10.1 s. Empty calls were up to 9.1 s late, and at least 2.9 s within seconds of each of the 78. In the worst ten seconds of another run, the check's process had 0.4 of a core.

A plain timer was a poor witness. It was at most 1.4 s late beside calls that were 7 s late, probably since Go runs a goroutine that a lone timer wakes ahead of those that are queued.

**What is not shown.** None of these plans has been run on idle cores since. Two claims that were reading a history were about twice as late as the empty calls beside them.
