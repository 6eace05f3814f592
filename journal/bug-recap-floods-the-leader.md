# A leader that reconnected was sent the whole backlog by everyone

**How it showed.** After the log had stood still for 7 s, with liars reporting at their full rate, a leader whose connections came back was sent 56 MB at once in the simulator.

**The cause.** A recap to the leader held every seat's undecided reports, whether or not it had heard them.

**The fix.** It holds the sender's own. The others' are relayed as usual, which leaves out what the leader's pulse shows that it has.

**The tests.** `TestALeaderThatReconnectsIsNotSentWhatItHasHeard` in the simulator.

**The cost.** Nothing.

**What is left.** A leader that has restarted has heard nothing, and is still relayed the backlog by each peer.
