# A leader that reconnected was sent the whole backlog by everyone

**Found by** [the second attacker of the fixes](../attacks-on-the-fixes.md#the-second-on-progress). [An earlier review](../review-of-the-road.md) had suspected it.

**How it showed.** After the log had stood still for 7 s, with liars reporting at their full rate, a leader whose connections came back was sent 56 MB at once in the simulator.

**The cause.** A recap to the leader held every seat's undecided reports, whether or not it had heard them.

**The fix.** It holds the sender's own. The others' are relayed as usual, which leaves out what the leader's pulse shows that it has.

**The tests.** `TestALeaderThatReconnectsIsNotSentWhatItHasHeard` in the simulator.

**The cost.** Nothing.

**Tried against it.** The leader was down for a minute while liars reported at their full rate. Each peer then relayed it 64 MB in one message, which is more than a server takes, so the script broke that connection each time. Recaps are paced, so the links work in between, and the leader was replaced. A claim took 7.5 s. `TestAttackByABacklogThatBreaksTheLeadersConnections` is a shorter run of that.

**What is left.** A leader that has restarted has heard nothing, and is still relayed the backlog by each peer. That costs a change of leader.
