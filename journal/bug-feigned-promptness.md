# Liars can feign a quick network, and so stall a slow one

**How it showed.** In the simulator one honest operator was a second away from the rest. Four liars entered each view at once, and did nothing else. A claim took 106 s.

**The cause.** A view that nine enter promptly has the plain patience, which is too short for that network. Only every fifth view had the long one, which had meanwhile grown to its most, and the liars led four of those.

**The fix, which is partial.** Every other view has the long patience, and that is 9.6 s at most. From the seats that are now the worst, the same attack takes 59 s, and 71 s if the liars also leave the complaining to the honest.

**The tests.** `TestAttackByFeigningAQuickNetwork…` in the simulator, of which the second is expected to fail.

**The cost.** When a long spell of trouble ends just as four liars come to lead, they now always cost 24 s, where it was 7 or 25 s. A network on which no block can be decided in 10 s makes no progress until it is quicker.

**What is left.** Those 71 s. An operator cannot tell this attack from four liars who lead on a network that has just become quick, so giving more views the long patience lengthens that stall.
