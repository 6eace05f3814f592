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
