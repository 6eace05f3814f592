# Just after a restore, an EPP delete was judged by outdated name servers.

**It is fixed.** It was found by a seeded test that a model wrote.

**How it showed.** In 3 of 80 seeds a delete got 2305 for a server that had been removed. In one it got 1000, although an update just before the disk was lost had put a server in that name.

**The cause.** The store's uses of hosts had yet to be read again. And a saved update reaches the feed only with the next checkpoint.

**The fix.** A delete first reads the domains that seem to stand in its way, and waits until the gateway has run for three seconds. That is no proof, since a stalled log keeps an update out of the feed for longer.

**The test.** `TestARestoredGatewayJudgesADeleteByTheNewestServers` and `TestWhatWasConfirmedOutlivesKeysDisksAndOtherPrograms`.
