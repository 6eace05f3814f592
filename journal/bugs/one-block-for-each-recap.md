# An operator that had fallen behind drew one block for each recap

**Found by** seed 13018043 of the simulator, which gives each peer's shares 2,000 bytes of room, where a real operator gives them 8 MiB.

**How it showed.** An operator that the shard could not do without was some 200 blocks behind when the storm ended. It drew about three a second, and claims still had no outcome a minute later. It has not been shown on real processes.

**The cause.** Shares for late blocks had come first and filled the room, which is freed only when their blocks are drawn. Beyond that room, only the very next block's shares were kept. So nearly all of each recap was dropped, and recaps are rationed.

**The fix.** The shares of every decided block have room, if they are no more than that block can need. They are smaller than its envelopes, which the operator must hold anyway.

**The test.** `TestTheSharesOfEveryBlockThatIsDueHaveRoom` in the fold. The seed passes too, though it now takes another course. With the new rule switched on only when the storm ends, the same backlog was gone in under 6 s.

**The cost.** An operator that is far behind may hold more than 8 MiB of a peer's shares: at most one share for each item that is due.
