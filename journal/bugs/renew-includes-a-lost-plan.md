# After a rescue, `ark renew` left an entrusted name with no records, for any stranger to manage

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left out an `ark entrust`. `ark renew` put the `$INCLUDE` line back without the plan, whose name a stranger then claimed. After `ark redeem --keep-registrar` it could put nothing back, and the name stayed the registrar's.

**The cause.** Both commands make several writes, and kept only the last one's certificate. `ark renew` did not look at what a write includes.

**The fix.** Every step's certificate is kept. `ark renew` puts back a new `$INCLUDE` line only once the included name has the version that the line names, and gives a name that had to wait another turn. It refuses if the home's certificate shows that version to be a stranger's now.

**The cost.** An appointment waits for its manager's `ark renew`, and so do the name's later versions. A home that has no certificate of the manager's name cannot tell if a stranger has claimed that and reached the version meanwhile.

**Since then** `ark renew` puts nothing back, and only [names each lost write](../../docs/recovery.md#left-out-writes) for its owner to submit. An `$INCLUDE` line [names a tenure](../references.md), so it serves nothing of a stranger's: `TestALostWriteThatIsSubmittedAgainAppointsNoStranger` in internal/cli/own.
