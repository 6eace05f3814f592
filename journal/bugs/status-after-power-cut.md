# The first call after a power cut failed at every operator

**Found by** the review of d98578b, in its check of the promises on real processes.

**How it showed.** `Status` said "the connection was lost" of operators that were live, and `LookupStale` was refused.

**The cause.** A machine that loses its power tells nobody, and resets the connection only when something is next sent on it. The call was not made again.

**The fix.** If a connection that was there before a call is lost, the call is made once more on a new one. No call changes anything at a server.

**The test.** `TestCallsReachOperatorsThatAreBackFromAPowerCut`.

**The cost.** 50 ms and a handshake.

**Tried against it,** by reading. A connection that ended just as a call began left the call to wait out its 3 s. It is now noticed at once.

**An independent attack.** By reading, it tried a server that hangs up on every call. The call is repeated once, within its 3 s.

**What is left.** If the reset is swallowed on its way, calls time out until [the connection is given up](dead-links.md).
