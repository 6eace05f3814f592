# A stranger could stop an operator's loop for 300 ms at will

**How it showed.** One address set 32,768 watches on one slot, and then updated it.

**The cause.** Every outcome that fell due was encoded in one turn.

**The fix.** A turn answers 512 watches and reads 1,024 proofs, and the rest follow in the next turns.

**The tests.** `TestOneTurnAnswersOnlySoManyWatches`.

**The cost.** A mirror's watch can wait some turns behind a stranger's.
