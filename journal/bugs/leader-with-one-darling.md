# A leader that serves only one honest operator stays, and delays claims by more than 250 ms

**It is open.** It costs only time.

**Found by** a model that read the documents. On separate machines such a leader took 0.95 s to decide a block.

**The cause.** It takes nine complaints to end a view, and only eight complain. Those ask the ninth to pass the blocks on, but only once the leader has used up its credit.

**What was tried.** No cure. In the simulator, with several darlings, claims that had taken 0.69 s took up to 1.24 s in the first seconds, and then 0.77 to 0.92 s. A leader that held the darling's blocks for 130 ms and the others' for 900 was replaced.

**What to try next.** Ask for the detour as soon as a peer has prepared a block that is still missing after `Slack`. That costs links, and so bears on [unrationed-liars](unrationed-liars.md).

**The test.** `TestALeaderWithOneDarlingAddsOnlyItsSlackOrIsReplaced` in the simulator is expected to fail.
