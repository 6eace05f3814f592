# A sponsor that was dropped during a draw was billed as the public after a restart

**It is fixed.** A tester, a model, found it.

**The cause.** Only the list in force is stored, and any other key was given the public's name.

**The fix.** The tabs are stored with their sponsors' names.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so there are no tabs. `TestASponsorThatIsDroppedKeepsItsName` in internal/server/sponsors shows that the name stays stored.
