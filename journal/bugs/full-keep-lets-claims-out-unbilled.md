# While a seat's keep was full, a new epoch sent out its sponsors' claims, and a restart lost their bill

**It is fixed.** A tester, a model, found it on real processes. 691265f4 has it too.

**How it showed.** The keep of the only seat with a quota was filled, and a sponsor sent 20 claims. Another operator was wiped and rejoined. All 20 were saved, and after the seat's restart none was billed.

**The cause.** [The earlier fix](full-disk-spends-anothers-quota.md) only left out the first sending. The bundle was in the seat's lane already, so the next epoch inherited it, and any recap sent it.

**The fix.** The lanes know that a bundle has yet to be sent. No recap has it, and no epoch inherits it. The desk bundles its claims again in the next epoch, and again tries to store their sponsors first. The tester's run now saves none of the 20 while the keep is full.

**The cost.** A bundle whose books are being written just as an epoch ends is made again, which takes one more write. The simulator's seats store no books, so only the desk's test covers the rule.

**Since then** [bills count the names that are won](../certified-bills.md), in the certified state, so a bundle has no tab to store. `TestAKeeperMakesUpForAWriteThatFailed` in internal/server/sponsors shows that a full disk loses no bill, and `TestPaymentsThatARestartHasMissedTakeNothingFromAnIdleQuota` in internal/core/admission that an idle sponsor loses nothing.
