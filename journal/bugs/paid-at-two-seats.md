# Two sponsoring seats could both bill one claim

**It is fixed.** A model that read the documents found it.

**The cause.** A client hands a claim to a second seat if the first is slow. If both entered it, both billed it.

**The fix.** A seat does not bill an envelope that the log had taken from another seat before. All seats see the same order. Later fixes cover [a bundle that comes late](late-bundle-billed-at-two-seats.md), and [a seat that is away](absent-seat-bills-a-repeat.md).

**The cost.** The second seat pays from its allowance, and bills nobody. That still comes out of the sponsor's quota, as does a claim that is paid for again after an epoch's end. Otherwise it would come out of somebody else's.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs, and a repeat cannot count. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator hands each claim to two seats again and again, kills one of them, and demands an exact bill.
