# A seat that was killed with a bundle stored but unsent billed claims that another seat had billed

**It is fixed.** A tester, a model, found it on real processes. 691265f4 doubles that bill too.

**How it showed.** A sponsor had two seats. One was killed just after it had stored the tab of 20 claims, which the other then entered. When the first was back, the client sent the same envelopes again. Each seat billed 20.

**The cause.** The desk billed a record that had won already, if one of its own tabs that was adrift had the same envelope. It took the claim to have won by that tab, which had never been paid.

**The fix.** That exception is gone. It has been needless since [a repeat leaves its envelope unbilled](crash-leaves-claims-unbilled.md), so that a first tab which was paid is still billed. The tester's run now bills 0 and 20.

**The cost.** If the first tab was paid, and too few peers ever say so, the claim is not billed.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs, and a repeat cannot count. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator hands each claim to two seats again and again, kills one of them, and demands an exact bill.
