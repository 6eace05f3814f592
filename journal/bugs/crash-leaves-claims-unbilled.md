# A seat that was killed again and again never billed some claims that it had entered

**It is fixed.** A tester, a model, found it on real processes. 691265f4 loses more of such a bill.

**How it showed.** The only seat with a quota was killed and restarted every second or two, under twelve jobs. It billed 213 of 233 claims. Delaying the rename of `quotas` made that more likely.

**There were three causes.** A build that logged each tab showed the last two.

1. After a restart all peers connect, and each one's recap had the bundles whose sponsors were still being stored. That is [full-keep-lets-claims-out-unbilled](full-keep-lets-claims-out-unbilled.md).
2. The seat stores such a bundle in its write-ahead log meanwhile. If it was killed before it had reported its own receipt, the next run took the bundle for new, and sent it with no tab. Another tester, a model, found that too, as `restart-sends-a-held-bundle`.
3. The seat paid for a claim, and caught up past its verdict, so that the bill waited for two checkpoints. The client handed the envelope in again meanwhile. That repeat was rightly not billed, but its envelope was noted as billed, so the first entry was not billed either.

**The fixes.** A restarted seat sends none of its own priced bundles from its log, as already held for those with a reported receipt. And a repeat is remembered by its record alone, if the seat has seen that.

| The tester's script, with 12 kills and logging | Runs with a short bill |
|---|---|
| with the first cause cured | 3 of 6 |
| the first two | 1 of 12 |
| all three | 0 of 18 |

**The cost.** A priced bundle that a crash catches before the seat's receipt goes on without that receipt, or its clients hand it in again.
An envelope that another seat has billed, and that this one enters twice, is now billed here if the seat misses only the second verdict and knows of no repeat. That is a case of [absent-seat-bills-again](absent-seat-bills-again.md).

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a seat keeps no tabs that a crash could lose. `TestBillsAreExactBesideKillsAndLostDisks` in the simulator demands an exact bill beside kills. `TestARestartedSeatSendsNoPricedBundleFromItsLog` in internal/core/lanes guards the first fix.
