# One retired key and one rotten page gave a name two certificates

**Found by** [the ninth attack](../attacks-on-the-fixes.md#the-ninth-on-laggards), in the simulator.

**How it showed.** Long after a change of key, that key and the liars ended the old epoch a second time, with four operators that were still cut off. They gave that end the number of an epoch of the new roster.
An honest operator stood at the beginning of that epoch, and restarted with a rotten page or with no ledger. It fetched the false end, and was the eighth peer for which the four had been waiting.
Nine keys of the new roster then certified another claim of a saved name, and a reader that had been handed that roster accepted it.

**The cause.** The operator told a second end from the true one by its ledger, and otherwise only by numbers, which the attacker chooses.
The fix for [two-ends](two-ends.md) had a like hole. An operator knew the end that it had signed by the fold's state, which says nothing of the names, so a second end with the same number and leader passed.

**The fix.** An operator that has entered a roster believes no retired signer of an earlier one, unless a checkpoint of a later roster names that one as its `prev`, or its own latest term began there. Its frames note that digest.
It knows an end that it has signed by its digest too.

**The tests.** `TestAttackByASecondEndForAnOperatorThatHasJustBegun`, `TestAttackByASecondEndInPlaceOfADamagedLedger` and `TestAttackByASecondEndWithTheStateOfTheTrueOne` in the simulator, with two mutations.

**The cost.** A frame is 32 bytes longer. An operator that has signed a false end now refuses the true one even if they have the same state, until the new roster has certified a checkpoint.
