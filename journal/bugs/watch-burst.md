# A stranger could stop an operator's loop for 300 ms at will

**Found by** the review of d98578b, in its part on crashes and exhaustion.

**How it showed.** One address set 32,768 watches on one slot, and then updated it.

**The cause.** Every outcome that fell due was encoded in one turn.

**The fix.** A turn answers 512 watches and reads 1,024 proofs, and the rest follow in the next turns.

**The tests.** `TestOneTurnAnswersOnlySoManyWatches`.

**The cost.** A mirror's watch can wait some turns behind a stranger's.

**Tried against it.** A second reader went round it in the desk's test rig. Further copies of a write need no room, so 20 addresses held 36,524 places for one envelope. From the ledger, a turn answered 1,024 of them. With a certificate in memory, one turn answered all. Such copies now count as watches (`TestOneTurnAnswersOnlySoManyCopiesOfAWrite`).

Another reader then sent 5,000 copies of an update *after* its certificate, in the same rig. All were answered between two ticks. Copies whose slot is decided now count too (`TestOneTurnAnswersOnlySoManyLateCopiesOfAWrite`). They hold places while they wait, so 106 of those were refused. No running operator was timed.

A third reader went round that in three ways, in the same rig, and had 2,488 to 3,000 outcomes of 3,000 sent in one turn: with unsigned rivals of the update just before its certificate, with such rivals after it, and with copies of an envelope that was settled.
Each cure had listed what is free. The rule now says what is paid for, which is the first ticket for a write that a bundle has carried, and all else counts
(`TestOneTurnAnswersOnlySoManyWritesThatNoBundleHasPaidFor`, `TestAWriteThatWasBundledDoesNotWaitBehindWatches`).

A fourth reader sent 3,000 copies of a write that a bundle had carried, in four orders of bundle, certificate and verdict. No turn sent more than 513 outcomes, of which one was paid for.
