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

The plans `liars` and `rescues` broke P38 again on crowded cores, as a backlog drained. The check now times a plain timer beside its clients. That was at most 0.8 s late while claims were up to 4.9 s late, so the machine was not the whole cause.

A claim now watches for the proof of its loss. It began and ended that watch on the caller's goroutine, under the shard's lock, and the old test's claim was of a kind that has none. The watches have a lock of their own now. `TestEveryWriteEndsThoughTheClientsLocksAreHeld` fails without it.

That does not explain the late lookups and updates. The one overdue call whose stack was caught inside the client was ready to run, behind 624 other goroutines. In the worst ten seconds of another run, the process had 0.4 of a core.
