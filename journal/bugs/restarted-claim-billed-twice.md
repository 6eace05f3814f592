# A sponsor's claim that was run again during a draw could be billed twice

**It is fixed.**

**Found by** a model that read the code.

**How it showed.** An interrupted `ark claim` and an interrupted `ark bulk claim` were run again. The seats got four envelopes for the two claims. No bill was drawn up.

**The cause.** A seat knows a repeat by its envelope, and each run sealed the stored record anew. [The EPP gateway](epp-restart-in-a-draw-bills-again.md) had the same fault.

**The fix.** With `--sponsor`, the home keeps a random secret in the file `sealing`, and each record's envelope follows from that.

**The cost.** Seats can tell that two sponsored runs came from one home. A change of roster still needs a new envelope, and so does a claim that release 691265f4 left pending.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a new envelope is not billed again, and the secret is gone. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator repeats claims in new envelopes.
