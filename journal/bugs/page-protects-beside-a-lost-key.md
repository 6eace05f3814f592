# The page said “Protected” while a lost key still published records

**It is fixed.**

**Found by** a tester, a model, who used the page as a new owner would. It had no script, and was reproduced with the tests below against the page of 344c211f.

**How it showed.** Two spares moved a protected name to a new key, which protected it again. The lost key then published `login.bakery.ark` through the manager.

**The cause.** The page took any `$INCLUDE` line for the owner's own, and never asked who held that name.

**The fix.** [A manager is lost with a key](../../js/page/recovery.js) if a key that has left the name's several keys has held it at any time since it was appointed. A transfer then first copies its records into the name and dismisses it. A protection copies them to a new manager. *Protect again* replaces a key in one run, and the editor warns of a name that is in this state already.

**The cost.** Such a transfer is two writes, and is refused while the manager cannot be read. The page gives a history 30 s. If a manager's is longer, or its records do not fit, the page can dismiss it only without keeping them.

**The tests** are in internal/gateway/web: `TestATransferAwayFromALostKeyTakesItsManagerToo`, `TestProtectingReplacesAManagerThatAThiefHasMoved`, `TestAManagerThatAThiefHasHeldIsReplacedWhoeverHoldsItNow`, `TestASiteIsServedFromItsSetupToItsRecovery` and `TestAProtectionAndARecoveryAreFinishedAfterACutAtEachStep`.
