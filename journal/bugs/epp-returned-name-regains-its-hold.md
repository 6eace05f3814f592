# A name that left a registrar and returned without a code regained its old hold

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A held domain was transferred to a buyer, who set records of her own and later transferred it back. `info` showed `clientHold` and the former name server. If the gateway had been stopped meanwhile, it showed the former registrant too.

**The cause.** No plain transfer ended a domain, since it may be a change of the registrar's key. The use of a code was missed if it was the first version after the stored one, and a copy of the old note counted after it.

**The fix.** A domain also ends when the name returns to a key that had it, from an owner who has changed its data. Every change of hands is examined, and no copy of a note counts across one that ends a domain.

**The cost.** A registrar that moves a name to another key of its own, edits it there with no gateway, and moves it back loses its locks and contacts. A name that returns just as it left keeps its locks, as it must when a change of key is called off.

**The test.** `TestANameThatReturnsFromAnotherOwnerHasNoOldHold`.
