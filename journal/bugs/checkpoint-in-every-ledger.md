# One bad byte in each operator's checkpoint stopped the registry until a rescue

**Who found it** is not recorded.

**How it showed.** Every operator had one bad byte in `ledger-checkpoint`, and all restarted. All the pages were sound, but the operators stayed `starting` for good. A rescue needed a mirror's ledger.

**The cause.** That file was the only place in which an operator had the newest checkpoint and its certificate. The pages do not show where a checkpoint ends, and the write-ahead log has only its digest and the operator's own signature.
To put nine of those together again would have taken a new exchange between operators that have no state.

**The fix.** An operator writes each checkpoint to `ledger-spare` too, and does that first. So the spare is never behind, and its pages and its state are durable like those of the other. A ledger uses it if `ledger-checkpoint` is damaged or missing, also in a rescue,
and an operator mends either file from the other as it starts. Mirrors keep none, since they can ask the operators.

**The tests.** `TestADamagedCheckpointInEachLedgerDoesNotEndTheRegistry` runs real servers. `TestEitherCopyOfTheCheckpointMendsTheOther` and `TestTheSpareIsNeverBehindTheCheckpoint`, which crashes at every step, run the ledger alone.

**The cost.** A new file of a few KiB, which is replaced durably at each checkpoint and each start. No vote waits for that. Older directories get it at their next start.

**Tried against it.** A second reader killed 13 real operators under load, five times, and then damaged all their directories. The checkpoint had a bad byte, or was gone, or had a bad byte beside four spares that were out of date; or the spares were emptied at two thirds of them. Claims were saved again within 4 s, none of 137 was lost, and nobody was accused.

**What is left.** If both files are damaged at every operator, it still takes a rescue. That is [a limit](../../docs/security.md#damage-at-every-operator), since repair is promised for four operators at once. An earlier build ignores the spare, so after a spell under one it is out of date until the next start. If the other file is damaged just then, the ledger opens as an old one would, and catches up.
