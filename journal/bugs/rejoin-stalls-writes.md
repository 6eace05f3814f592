# All writes paused for most of a second when a wiped operator returned

**Found by** a model that read the documents. [The measurement of catching up](../catch-up.md) has 0.7 s.

**The cause.** A rejoin ends an epoch. No block is decided from that epoch's last until its checkpoint is certified, and bundles then need new receipts.

**What was tried.** [The end was made cheaper](../cheap-epochs.md). An operator then [spoke to its last epoch's peers at once](../../experiments/progress/rejoin-stalls-writes.patch), without waiting for their pulses, and the pause was still over 0.4 s.

**The fix.** A rejoin now ends only one seat's [life](../lives.md), and no epoch.

**The test.** `TestClaimsGoOnWhileAWipedOperatorReturns` in the simulator allows a pause of 0.4 s.
