# EPP's `poll` said that a name had gone to a customer's key when it had not

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A registrar made its key one of two owners, or moved a name that had a plan to its next key. The message said that the name had gone to the customer's own key.

**The cause.** Every domain that the gateway could manage and no longer give away had that message.

**The fix.** The message says that the name has other owners too, or names the key that has it.

**The cost.** A program that matches the old words must change.

**The test.** `TestPollDoesNotTakeTheRegistrarsOwnKeysForACustomers`.
