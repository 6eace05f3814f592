# A lying seat could keep its claims off every statement

**It is fixed.** A tester, a model, found it by holding the statements of real processes against their ledger. No release had it.

**How it showed.** Beside four liars who filled their lanes, the 13 statements had 3,914 claims, and the ledger had 6,985. There was no fault but the liars. Without them the two were equal.
The liars' allowances were charged, and the sponsor's bill was right. But the statement of a seat, which every operator certifies, left out nearly all that had come through it. A liar that copied a sponsor's envelope could so have kept that name off every bill.

**The cause.** Protocol 4 stored priced bundles without tags, and an upgraded operator must turn those into the state that it has signed. So such a bundle was counted nowhere, and nothing kept a liar from sending a new one.
The checks of bills missed it because their liars always gave tags. The liars who fill their lanes give none, and no check had those beside a statement.

**The fix.** From revision 3 of the rules, an envelope of a priced bundle without tags counts as its seat's public's. To refuse such a bundle would have needed a further rule for receipts, and a liar may call any claim its public's anyway.

**What is left.** An upgraded registry has the gap until its roster is amended.

**The tests.** The liars' move `poach` now also brings a claim without a tag, so `TestASponsorIsServedAndBilledOnceBesideALiarAndAMob` fails without the fix. `TestABundleWithoutTagsCountsOnlyFromRevision3` has both revisions.
