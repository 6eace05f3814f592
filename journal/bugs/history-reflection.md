# One request to a gateway drew 85 MB from the operators

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** A caller asked a gateway for a page of a history under a false digest, and the operators' links filled.

**The cause.** A page that did not match was taken to come from a server that was behind, and was asked for again every 200 ms, from everyone.

**The fix.** A server that has shown another record is not asked again, and the search ends when five seats have. A page costs its caller 768 KiB of its budget.

**The test.** `TestAFalseDigestDrawsLittleFromTheOperators`.

**The cost.** One address gets about ten pages a second from a gateway.

**Tried against it,** by reading. Four liars cannot end the search for a true digest, and [the panel](short-deadline.md) leaves out those that have denied it, so it always has an honest seat.

**An independent attack.** By reading, it tried to have honest servers that are behind counted as denying a true digest. They send an empty page, which is no denial.

**What is left.** A false digest still draws one page from each server that is connected, and from enough seats to make five.
