# An honest outgoing operator helped liars to pass off a stale record

**Found by** the review of d98578b, in its part on the safety of the core, and also in that on reading.

**How it showed.** After one change of roster, a reader with only the genesis file took an old record for fresh for as long as a partition lasted. No key had leaked.

**The cause.** An operator could sign the checkpoint that hands over to a roster which it had not heard of, and go on signing statements under the old one. The old roster and the new then each had a quorum, with no honest operator in common.

**The fix.** An operator that has signed such a checkpoint signs no statement under the old roster, even after a restart. Five honest operators sign it, so the old roster has no quorum left.

**The tests.** `TestAttackWithAnOutgoingOperatorThatHasNotHeard` and `TestAttackByAnEpochThatEndsUnseen` in the simulator. A mutation takes the fix out, and must be caught.

**The cost.** That operator gives no statement until a peer's next pulse brings the roster.

**Tried against it.** A second reader made 216 random runs of the simulator, mostly of four seats, with frequent changes of roster (398), isolations and lookups. No stale record passed for fresh.

A later attacker had an operator sign the handover in a shard whose ledger never shows the change, and then reach that checkpoint: `TestAttackByAHandoverInAnotherShard`. In another script the five signers lost their ledgers, restarted, and were offered the checkpoint before. Nothing gave.
