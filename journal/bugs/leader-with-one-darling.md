# A leader that serves only one honest operator stays, and delays claims by more than 250 ms

**It is fixed**, for one darling or two: an operator joins seven complaints, and one that gets its blocks from a peer complains. See [the leader's own part](../the-leaders-own-part.md). With [three](leader-with-three-darlings.md) it is open.

**Found by** a model that read the documents. On separate machines such a leader took 0.95 s to decide a block.

**The cause.** It takes nine complaints to end a view, and only eight complain. Those ask the ninth to pass the blocks on, but only once the leader has used up its credit.

**What was tried.** In the simulator, with several darlings, claims that had taken 0.69 s took up to 1.24 s in the first seconds, and then 0.77 to 0.92 s. A leader that held the darling's blocks for 130 ms and the others' for 900 was replaced.

[Asking for the detour as soon as the leader is late at all](../../experiments/progress/leader-with-one-darling.patch) changed 1.23 s to 1.22.

**The test** is `TestALeaderWithOneDarlingAddsOnlyItsSlackOrIsReplaced`, in the simulator.
