# What an operator signed on a forged chain of rosters convicted it on the true one

**Found by** [the fifth attacker of the fixes](../attacks-on-the-fixes.md#the-fifth-on-safety).

**How it showed.** In the simulator, after five changes of key. An operator lost its disk and its keep. Retired offline keys showed it a forged chain as long as the true one, and let it into an epoch with the number of the present one.
Its second batch there contradicted its true second batch, and all its peers convicted it under the newest roster. By the same means, five such operators in turn could have been led to complete a certificate that every reader accepts.

**The cause.** A header names its roster by version alone, and a forged chain has the same versions.

**The fix.** From the second roster on, operators sign headers and statements for a *scope*, which is a hash of the registry's id and [what the roster's record says](lone-rival.md). Verifiers in Go, JavaScript and Python also accept the old form, so that saved certificates and changes of roster stay good. No honest operator makes that form any more.

**The tests.** `TestAttackByFramingAnOperatorOnAForgedChain` in the simulator, and the vectors for the scope.

**The cost.** A verifier from before this change takes what is signed after a change of roster for invalid. A signature in the old form takes a second verification, and a bad one up to three. A certificate under a change that a rescue has given up is now *invalid*, where it was *rescued* if the two rosters had the same keys.

**Tried against it.** First by its author. 2,500 new seeds of the simulator broke no promise. A registry of d98578b, of 13 processes and with one change of rules, was upgraded: its names and certificates stayed good, and it took claims and another change.
An upgrade after a rescue was not tried.

**A later attack** went round the scope with [a twin of a true rescue](twin-of-a-rescue.md).

**What is left.** What an operator signed on a forged chain under an earlier release still counts, since old signatures must stay good. An operator on a forged chain does not leave it by itself, and [no rule could let it](../../docs/security.md#forged-branches).
