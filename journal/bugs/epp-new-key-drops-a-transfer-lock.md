# A change of key dropped `clientTransferProhibited` from a name that had a plan.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The name moved before its plan, with the gateway running.

**The cause.** In between it looked like a customer's own name, which cannot have that status.

**The fix.** The status stays, and `info` hides it while the name is not the registrar's. `poll` still says in between that the name has gone to the customer's key.

**The test.** `TestATransferLockStaysWhileANameGoesToANewKeyBeforeItsPlan`.
