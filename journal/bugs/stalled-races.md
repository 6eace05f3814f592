# Four near liars kept a client from every honest seat

**Found by** the review of d98578b, in its part on writing.

**How it showed.** Every write ended with an unknown outcome, and every lookup was refused. The client never completed a connection to an honest seat.

**The cause.** A race for connections ends when enough servers have taken TCP. The liars took turns to win it, say nothing, and hang up. An honest seat was only ever outrun.

**The fix.** After four operators have failed on winning a race, one that has not failed is dialled by name, and cannot be outrun. The time for which a handshake is counted on is bounded. Reads have [the panel](short-deadline.md) as well, which enters no race.

**The tests.** `TestFourNearLiarsCannotKeepAWriteFromTheHonestSeats` and `TestFourNearLiarsCannotKeepAReaderFromTheHonestSeats`. Under that attack a write took 1.9 s and a lookup 1.15 s, on the simulated clock.

**The cost.** One more handshake for every four broken connections. It has not been measured in a crowd.

**Tried against it,** by reading. A liar cannot be the one that is dialled by name, since it has failed. If the honest have all failed too, as after an outage, they are dialled by name every 5 s in any case.

**An independent attack.** By reading, it tried liars who complete the handshake and stay silent. Those count as connected, so the write is hedged and more seats are dialled.
