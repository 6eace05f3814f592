# Two seats both billed a claim if the second lacked the first one's bundle

**It is fixed.** A model that read the documents found it.

**How it showed.** By reading, and then in a test of the desk.

**The cause.** A seat looked for [an earlier entry](paid-at-two-seats.md) when it paid, and the log can order a bundle that has yet to arrive.

**The fix.** It looks at the verdict, for which the fold has fetched every earlier bundle.

**The cost.** A bill comes one exchange of shares later.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs, and a repeat cannot count. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator hands each claim to two seats again and again, kills one of them, and demands an exact bill.
