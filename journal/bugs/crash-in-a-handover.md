# One crash kept an outgoing key from retiring, while the shard waited for its successor

**Found by** [a tester of the core](../testers.md), on real processes, first by chance. It needs no liar, and nothing was lost.

**How it showed.** With four operators down, a fifth took a new key. The old key signed the epoch's last checkpoint, and was killed before it had the certificate. After its restart it never said that it might be stopped, and `ark status` showed no epoch.
Those are the runbook's two signs to start the new key, so writes stood still until a tenth operator came back.

**The cause.** Its peers had gone on, and so it could retire only on a checkpoint of the new roster, which needed its successor. It passed over the one that they showed, since that had a retired signer: itself. `ark status` hid the same checkpoint, and the epoch with it.

**The fix.** It also retires when five seats have shown it the certificate of the last checkpoint that it has signed. `ark status` prints the epoch whether or not it shows a checkpoint.

The first fix took one seat's word. A tester showed on real processes that the key then retired before its signature had left, while only a peer that could not be heard had the certificate, and the shard halted.

**The tests.** `TestAnOutgoingKeyVotesUntilFiveSeatsHaveItsLastCheckpoint` in internal/core/node, `TestAnOperatorRetiresOnTheLastCheckpointThatItHasSigned` in internal/server/operator, and `TestTheEpochIsShownThoughNoCheckpointIs` in internal/cli.

**The cost.** None. An outgoing key that did not sign that checkpoint still waits for a later one, and its owner then goes by [the roster of its peers' epoch](new-epoch-is-no-sign.md).
