# `ark claim --at` was late by as long as the machine was suspended

**Found by** the review of d98578b, in its part on writing, as a lead.

**How it showed.** It was read from the code. The guide promises the stroke by the machine's clock.

**The cause.** The command set one timer, and on Linux that stands still during a suspension.

**The fix.** It looks at the wall clock each second, which costs nothing to speak of.

**The test.** `TestAClaimAtASetTimeIsNotLateAfterASuspension` moves the clock on by an hour while the timers stand still. No real machine has been suspended.

**Tried against it.** A second reader found by reading that `--timeout` still ran on one timer, and a test on a simulated clock confirmed it: [a clock that was set back lost the claim](at-clock-set-back.md).

**What is left.** A machine that sleeps through the stroke sends the claim when it wakes.
