# An operator took part under a rescue's roster from a checkpoint of before it

**How it showed.** A second reader had a rescue retire five keys. Those and the liars showed a wiped operator a checkpoint at which the next roster takes over. When the operator heard of the rescue, which had that
version, it began to vote and to vouch for lookups from the forged ledger. So did one that was in the epoch of a change which the rescue had given up.

**The cause.** The last roster but one is believed, since a change replaces one key. A rescue can replace them all. New checkpoints from before it were refused, but the operator's own was not judged again.

**The fix.** A checkpoint from before a rescue is outdated. An operator has missed a rescue if its epoch is below the restart, whatever version its roster has. The fix costs nothing.

**Tried against it.** Retired keys certified a change that had been signed and dropped, with the rescue's version, and forged an epoch under it above the restart. That got past the fix. So a checkpoint with the
rescue's version must now also verify under the rescue's keys. The operator then stayed out, which was [another bug](deceived-above-a-rescue.md).

**Tests.** The three in `rescued_test.go` of the simulator.
