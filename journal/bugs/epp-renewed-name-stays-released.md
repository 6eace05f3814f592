# After a rescue, `poll` said that a name had been released, and never that it was back

**It is fixed.**

**Found by** a tester, a model.

**How it showed.** A rescue left a create out, and `ark renew` put it back. The last message said that the name had no owner.

**The cause.** A version that had gone was taken for a release or a transfer, and the feed's news of a departed name was passed over.

**The fix.** The message says that a rescue has left the version out. Another follows when a departed domain's record is back.

**The cost.** One more read of the store for each record of the feed.

**The test.** `TestPollTellsOfACreateThatARescueLeavesOutAndThatComesBack` in cmd/ark.
