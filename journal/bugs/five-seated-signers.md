# Retired keys and one lost disk made every operator take a forged ledger

**Found by** the review of d98578b, in its second look at safety.

**How it showed.** An operator that had lost its disk knew only the first roster, in which four liars and five retired keys were a quorum. They had it sign a checkpoint of a ledger with a stolen name. Every other honest operator then took that ledger, and a reader with the newest roster took the theft for fresh.

**The cause.** Operators believed any checkpoint with five signers who were still seated, of whatever roster, and went by its number. And an operator forgot the changes of roster with its disk.

**The fix.** The changes are stored in the operator's [keep](../../docs/operator-files.md#the-rollback-guard), outside its data directory, before they take effect. And the rule of five signers is gone. Operators certify a change only once every shard has taken up the last,
and so [believe nothing](../../docs/operator-protocol.md#old-rosters) that was signed under a roster older than the last but one. Of that one they believe no more than they need. `Node.reconsider` judges again all that an operator holds when the roster advances, so one that was deceived comes back by itself.

**The tests.** `TestAttackWithRetiredKeysOnOperatorsThatAreUpToDate`, `TestAttackByAForgedEndOfTheLastRoster` and `TestADeceivedOperatorRecoversByItself` in the simulator, with mutations, and `TestAnOperatorThatLosesItsDiskStillKnowsWhichKeysAreRetired` on real operators.
In the random runs the adversary now keeps every retired key, and forges with them. The first cure alone failed 11 of 600 such runs, and this rule passed 3,000.

**The cost.** Changes of roster are at least two checkpoints apart, and a shard that is stalled holds up the second. An operator that has lost its disk waits for a checkpoint with no retired signer.

**Tried against it.** A second reader ran the first test's script with seven retired keys, with the first leader as the victim, and with three liars and four victims in turn. No ledger took the theft. The script cannot run with a liar in seat 0. No new attack was written, and the core's code was not read.

**What is left.** An operator that has only an old roster is deceived until one honest peer reaches it, and counts among the 4 afterwards. [The threat model](../../docs/security.md#retired-keys) says why that cannot be closed.
