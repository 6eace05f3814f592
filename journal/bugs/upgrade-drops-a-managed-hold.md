# The upgrade of an EPP store dropped the hold of a domain that has a plan

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A domain that was managed through a plan was on hold at a gateway of 691265f4. After the first start of the new gateway it had no hold, no servers and no DS records. Another's host had an old address again. Only the store had had those facts.

**The cause.** A domain of the first format does not say which version of its plan it has taken account of. So the gateway replayed the whole plan over the stored domain, and an old version with name servers ended the hold.

**The fix.** For such a domain only the plan's newest version is replayed, as 691265f4 read only that. If the plan has a note, which only a later gateway writes, the replay begins there as before.

**The cost.** None.

**The test.** `TestAStoreOfTheFirstFormatKeepsTheHoldOfADomainThatHasAPlan` in internal/gateway/epp.
