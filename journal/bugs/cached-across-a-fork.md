# A DNS gateway answered from its cache after it had seen a fork

**Found by** a second reader of the fix for [grafted-rescue](grafted-rescue.md).

**How it showed.** By reading. With its cache on, a gateway that an honest server had shown a second chain of rosters went on using the proofs that it held, for up to an hour.

**The cause.** A cached proof lasted as long as the newest roster, and a fork does not change that.

**The fix.** After a fork no roster stands, so no cached proof does.

**Tests.** `TestNoRosterStandsAfterAFork`, with `TestAChangeOfRosterEmptiesTheCache`. No test runs the two together. The fix costs nothing.

**Tried against it.** The other places that keep what was proven were read. A mirror exits, and `ark zone serve` verifies its checkpoints again whenever it uses them.

**A later attack** found that the cache also [outlasted a suspension](cached-across-a-suspension.md).

**What is left.** Resolvers and secondaries keep what they were given until it expires.
