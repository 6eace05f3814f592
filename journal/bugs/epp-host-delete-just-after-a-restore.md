# Just after a restore, EPP deleted the only name server of a newer domain.

**It is fixed.** It was found by a tester, a model.

**How it showed.** The host's delete got 1000, and its address left the ledger.

**The cause.** Only a domain's delete waited for the feed.

**The fix.** Every search for a host's users waits for it. So the delete or renaming of a host in one of the registrar's domains, and the removal of such a `hostAttr`, get 2400 whenever a domain's delete would.

**The test.** `TestARestoredGatewayDeletesNoHostOfANewerDomain`.
