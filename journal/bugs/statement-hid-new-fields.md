# An optional field in a statement broke the rehearsal of a rolling upgrade

**Found by** `TestARollingUpgradeUnderLoad`, before the change that caused it was released.

**How it showed.** The test builds a next release that appends a byte to every message. Once that ran on most seats, no name could be read at the end of the run.

**The cause.** [The names behind a statement's exceptions](invented-prefixes.md) were left out when there were none. A new field in their place was then read as that list, and the statement as malformed.

**The fix.** The list is always there. That test shows it, and `TestEveryFieldTravels` is as it was before.

**The cost.** One byte in each statement that has no exceptions.
