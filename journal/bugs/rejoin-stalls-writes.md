# All writes pause for most of a second when a wiped operator returns

**It is open.** It costs only time.

**Found by** a model that read the documents. [The measurement of catching up](../catch-up.md) has 0.7 s.

**The cause.** A rejoin ends an epoch. No block is decided from that epoch's last until its checkpoint is certified, and bundles then need new receipts.

**What was tried.** [The end was made cheaper](../cheap-epochs.md). An operator then [spoke to its last epoch's peers at once](../../experiments/progress/rejoin-stalls-writes.patch), without waiting for their pulses, and the pause was still over 0.4 s.

**What to try next.** Give the new epoch's receipts once the last block is decided, without waiting for the checkpoint's certificate. The write-ahead log would have to stand in two epochs for that time, so begin with the model in `spec/epochs`.

**The test.** `TestClaimsGoOnWhileAWipedOperatorReturns` in the simulator is expected to fail. It allows a pause of 0.4 s.
