# A secondary that changed primaries could lack a manager's records

**It is fixed.**

**Found by** a tester, a model, on real processes.

**How it showed.** One primary lagged in the manager's shard, published an `$INCLUDE` line without its records, and died. The other's increment lacked them too, so secondaries denied them until either name was written again.

**The cause.** The index follows a name only from the time at which it is first included, and took its version of that time to have stood at every earlier page.

**The fix.** The index notes the page from which it knows each name. A secondary whose zone includes a name from before that page gets a full transfer.

**The test.** `TestNoIncrementStartsBeforeTheIndexKnowsAManager`.
