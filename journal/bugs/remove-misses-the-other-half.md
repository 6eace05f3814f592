# `ark remove` had nothing to do while a protected name served the record

**It is fixed.** Two testers, both models, met it in [the new rules](../what-is-served.md#protection) before their release.

**How it showed.** After `ark protect shop`, `ark remove shop old` said that the name was already as asked, and exited with 0. The record had moved to the manager, and was still served. So it was with a record of the name's that was removed from the manager.

**The cause.** An absent record is no error, and only one of the two texts was searched.

**The fix.** If the other text has the record, the command is refused, and names the place. A shared manager's records are not searched, since the owner cannot remove those.

**The cost.** One more lookup for a record that is absent from a name with a manager. It fails if that cannot be read.

**Beside it,** a claim of a manager that had only pins was refused, since they were judged as its own. They no longer are, if its text says whose manager it is.

**The tests.** `TestARecordIsNotCalledRemovedWhileTheOtherHalfOfAProtectedNameHasIt` and `TestAManagerMayBeClaimedWithOnlyPins`.
