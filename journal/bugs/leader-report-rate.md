# A lying leader could make each operator hold 400 MiB

**Found by** the review of d98578b, which reproduced it from a weakness that the project had already admitted.

**How it showed.** A leader filled its blocks with its own receipts for nothing, and kept checkpoints slow. Nobody complained.

**The cause.** Blocks were prepared at any rate, and whatever is decided is heard at once.

**The fix.** Each seat's reports are prepared at no more than twice the rate at which they are heard. The same leader is then deposed, and each operator holds 15 MiB.

**The tests.** `TestALeaderIsHeldToTheRateOfReports` in the simulator.

**The cost.** A liar's backlog of reports is decided more slowly. It has not been measured on separate machines.

**Tried against it.** A second reader ran the test's flood for 20 s with a block every 2, 20 and 40 ms. The leader was deposed each time, and each operator held 15 to 16 MiB. Four liars' reports at once, and blocks that are offered and never prepared, were only reasoned about.
