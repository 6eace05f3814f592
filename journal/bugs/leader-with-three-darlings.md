# A leader that serves only three honest operators stays, and delays claims by more than 250 ms

**It is open.** It costs only time.

**Found by** a model, on adapting the liar of [leader-with-one-darling](leader-with-one-darling.md) to its cure.

**The cause.** Six complaints are no majority, so the three do not join them. The six get the leader's blocks from the three, but only once they have noticed and asked. In the simulator, claims that had taken 0.69 s took 0.92 to 0.94 s when the six were served by a detour, and over 1 s when the leader served them just too soon for one.

Liars who give one operator prompt receipts need only that one darling. Four of its honest peers are then idlers, so eight complaints do not move it. Such liars also need only three honest complaints to depose an honest leader. [The model](../../spec/views/falls.go) shows the first. The operator cannot tell either case from its mirror image, in which the idlers are the liars.

**What stands in the way.** Joining five complaints would let the liars and one slow operator depose every honest leader. A leader could still wrong four operators then, and beside silent liars one is enough to delay every claim. Passing every block to every peer would spare the asking, and costs about 4 MB/s at each operator.

**The test.** `TestALeaderWithThreeDarlingsAddsOnlyItsSlackOrIsReplaced` in the simulator is expected to fail.
