# `ark claim --at` gave up before the stroke if the clock was set back

**Found by** a second reader of the fix for [at-after-sleep](at-after-sleep.md).

**How it showed.** It was read from the code, and shown on a simulated clock. If the clock went back by more than `--timeout` during the wait, the command's time ran out before the claim was sent. After a suspension the time was too long by as much.

**The cause.** [The stroke follows the wall clock](at-after-sleep.md), but the command's deadline was one timer that was set at its start.

**The fix.** `--timeout` begins when the wall clock reaches the stroke. A time such as `+90s` is compared by the wall clock throughout.

**The test.** `TestTheTimeoutOfAClaimAtASetTimeRunsFromTheStroke`. No real clock has been moved.

**The cost.** When such a claim runs out of time, the detail in its error says "context canceled". The exit code is the same.

**Tried against it.** A second reader ran the wait and the timeout together on a simulated clock, in 30 cases with up to two steps, of up to three hours either way, early in the wait or 2 s before the stroke. Each time the claim had its whole timeout, to within a second. The rest of the command was only read.
