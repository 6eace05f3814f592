# If an operator rejoins while exactly nine have upgraded, writes can stop until a tenth has

**It is open.** Nothing is lost. It came with [the urging of rejoins](booted-operator-loses-the-draw.md).

**Found by** a tester, a model, on real processes of both releases. One of the nine lost its disk in a draw's window, or as the shard's third rejoin of the day.

**The cause.** An operator urges once 8 peers have said that they can read that. It counts the one that is rejoining, and any that are down. The four older operators cannot decode such a report, so no block has nine votes.

**What to try next.** Count only peers that vote. Liars who pose as the older release could then keep a window from standing still, and win its draw. So go by the present count once a window has had to wait for the rejoining seat.
By reading, liars could still stop a log that is half upgraded, by urging themselves. Only a switch that all have agreed on, such as a rule of the roster, would cure that.

**The test.** `TestNobodyUrgesWhileTheNinthToHaveUpgradedCannotVote` in the simulator is expected to fail.
